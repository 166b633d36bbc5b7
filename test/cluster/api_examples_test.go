//go:build cluster

package cluster

import (
	"os"
	"os/exec"
	"strings"
	"testing"
)

// readCodeBlock returns the first fenced block of docs/api.md with the given language.
func readCodeBlock(t *testing.T, language string) string {
	page, err := os.ReadFile("../../docs/api.md")
	requireNoError(t, err)
	_, rest, _ := strings.Cut(string(page), "```"+language+"\n")
	block, _, isFound := strings.Cut(rest, "```")
	if !isFound {
		t.Fatalf("docs/api.md has no %s block", language)
	}
	return block
}

func TestAPIExamplesRunAsDocumented(t *testing.T) {
	c := startDevCluster(t)
	shell := c.newCommand(formatExecArguments("bash", "-euo", "pipefail", "-c", readCodeBlock(t, "sh"))...)
	shell.Dir = t.TempDir()
	output := runCommand(t, 0, shell)
	for _, expected := range []string{`"ready": 4`, "true\n", "VM_STATE_RUNNING", `"10.200.`, "HOST_STATE_REVOKED", `"migrated"`, `"code":"not_found"`} {
		requireSubstring(t, output, expected)
	}

	requireNoError(t, os.WriteFile(c.getPath("example.go"), []byte(readCodeBlock(t, "go")), 0o600))
	build := exec.Command("go", "build", "-o", c.getPath("example"), c.getPath("example.go"))
	build.Env = append(os.Environ(), "CGO_ENABLED=0")
	runCommand(t, 0, build)
	requireSubstring(t, c.runClient(0, c.getPath("example")), "created on")
}

func TestDiscoveryNeedsCredentialsAndListsTargets(t *testing.T) {
	c := startDevCluster(t)
	// printf writes a gRPC frame with list_services.
	shell := c.newCommand(formatExecArguments("bash", "-euo", "pipefail", "-c", `
jq -r .ca_certificate "$EVAC_CREDENTIALS" > ca.pem
token="Authorization: Bearer $(jq -r .token "$EVAC_CREDENTIALS")"
call() { curl --silent --noproxy '*' --cacert ca.pem --connect-to "api.evac.internal:443:${EVAC_SERVER%%,*}" "https://api.evac.internal/$@"; }
call evac.v1.EvacService/CreateVM --header "$token" --json '{"spec": {"name": "lobby", "memoryBytes": 16777216, "diskBytes": 67108864, "labels": {"a.b": "c"}}}' >/dev/null
printf '\0\0\0\0\2\x3a\0' | call grpc.reflection.v1.ServerReflection/ServerReflectionInfo --header "$token" --header 'Content-Type: application/grpc' --data-binary @- --output -
for path in 'vms?port=9100' 'hosts?port=7404' vms; do call "prometheus/$path" --header "$token"; done
call 'prometheus/vms?port=9100'`)...)
	shell.Dir = t.TempDir()
	output := runCommand(t, 0, shell)
	for _, expected := range []string{"evac.v1.EvacService", `:9100"]`, `"__meta_evac_label_a_b":"c"`, `"__meta_evac_role":"gateway"`, "must be a port", `"unauthenticated"`} {
		requireSubstring(t, output, expected)
	}
}
