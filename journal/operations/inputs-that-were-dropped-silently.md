# The command line dropped or misread inputs

An independent test of the clients (a model) found these. Each exited with 0.

| Showed as | Cause | Fix | Test |
|---|---|---|---|
| `evac apply -f a -f b --prune` deleted the VMs of the first file. | A repeated flag keeps its last value. | Flags that select files or objects refuse a second value. | `TestAmbiguousValueIsRefused` |
| An error page saved as `debian.qcow2` overwrote a boot sector. | A file without a signature was raw, whatever its name. | A name that promises a format needs its signature, or `--raw`. | `TestFileWithoutTheSignatureThatItsNamePromisesIsRefused` |
| `join: a:7400, b:7400` had one usable seed, and `app=a, env=b` stored the key ` env`. | The space stayed in the item. | Every list and every key is trimmed in one place. | `TestSpaceAfterACommaIsNoPartOfAnItem` |
| An error page saved as `debian.img` was still imported, and `-l app==web` selected nothing. | Only some names promise a format. The second `=` became part of the value. | HTML and XML are refused by their signature, and so is such a selector. | `TestErrorPageIsRefusedUnderAnyName`, `TestAmbiguousValueIsRefused` |
| `--remove-label app=lobby` removed nothing, and a second `--lifecycle` replaced the first. | The pair was taken for a key. The filter was declared after the call that protects the others. | A key with `=` is refused, also for `--remove-option`. The filter is protected. | `TestAmbiguousValueIsRefused` |

Refusing every repeated flag was the first idea. Wrapper scripts put defaults first and let a later `--disk` or `--timeout` override them, which loses nothing.
