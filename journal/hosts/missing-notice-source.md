# A cloud host without a notice source

**Found by** a reading of the documents and the tests (a model). A spot agent without `--notice-source` started with a warning in its log and a line in `evac status`, and `evac status --check` passed.
Each revocation of such a host is a crash, so one wave can take all three replicas of a disk.

**Cause.** The flag's default is `none`, and the agent could not tell a forgotten flag from a cluster whose notices are injected with `evac host revoke`.

**Options.**

| Option | Why not, or why |
|---|---|
| Fail the check for every spot agent without the flag | The default lifecycle is `spot`, so every cluster outside a cloud would fail its check after the upgrade, although no cloud can revoke its hosts. |
| Poll the detected cloud by default | A test that runs on a cloud machine would then talk to that machine's metadata service, and obey its notices. |
| Refuse to start in a cloud | The coordinated restart of an upgrade would end the guests of such hosts, which is the loss that the fix should prevent. |
| **Fail the check in a cloud** | Chosen. |

**Fix.** The agent reads the SMBIOS strings in `/sys/class/dmi/id`, which needs no request and no privilege. If they name a cloud, the status has the problem `notice_source_missing`.
A cloud that the table lacks, or a machine without SMBIOS, is only listed, as before. The strings were compared with several independent detectors; none was read on a real instance.

**Tests.** `TestFirmwareIdentifiesTheCloud`, `TestCloudHostWithoutANoticeSourceIsAProblem`, and `test/bugs/fixed/missing-notice-source-passes-check.sh`.
That script first had no firmware strings, and so demanded the first option. It now supplies those of EC2, and still fails on the earlier code.
