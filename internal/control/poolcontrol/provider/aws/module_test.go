//go:build aws

package aws

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"evac/internal/control/poolcontrol/provider"
	"evac/internal/testing/motoserver"
)

const rootModule = `
provider "aws" {
  s3_use_path_style       = true
  skip_metadata_api_check = true
}
`

func TestMotoModuleGivesOptionsOfWorkingPool(t *testing.T) {
	endpoint, environment := motoserver.Start(t)
	tofuPath, err := exec.LookPath("tofu")
	if err != nil {
		t.Fatal(err)
	}
	// conda-forge installs the plugin beside tofu, under the name of another registry.
	directory, registry := t.TempDir(), filepath.Join(filepath.Dir(tofuPath), "../plugins/registry.terraform.io")
	plugins := t.TempDir()
	err = errors.Join(os.CopyFS(directory, os.DirFS("../../../../../packaging/examples/aws")), os.WriteFile(filepath.Join(directory, "provider.tf"), []byte(rootModule), 0o600))
	matches, _ := filepath.Glob(filepath.Join(registry, "hashicorp/aws/*/*"))
	for _, match := range matches {
		target := filepath.Join(plugins, "registry.opentofu.org", strings.TrimPrefix(match, registry))
		err = errors.Join(err, os.MkdirAll(filepath.Dir(target), 0o700), os.Symlink(match, target))
	}
	if err != nil {
		t.Fatal(err)
	}
	runTofu := func(arguments ...string) []byte {
		command := exec.CommandContext(t.Context(), tofuPath, arguments...)
		// The proxy settings keep a request with any other host name on the emulator.
		command.Dir, command.Env = directory, append(environment, "HTTP_PROXY="+endpoint, "HTTPS_PROXY="+endpoint, "NO_COLOR=1")
		output, err := command.CombinedOutput()
		if err != nil {
			t.Fatalf("tofu %v: %v\n%s", arguments, err, output[max(0, len(output)-4000):])
		}
		return output
	}
	runTofu("init", "-no-color", "-plugin-dir", plugins)
	runTofu("apply", "-no-color", "-auto-approve", "-parallelism=30", "-var", "image_id=ami-12c6146b", "-var", "key_name=operator",
		"-var", `zones=["us-east-1a", "us-east-1b", "us-east-1c"]`, "-var", `operator_networks=["192.0.2.0/24"]`)
	var outputs map[string]any
	if err := json.Unmarshal(runTofu("output", "-json", "pool_options"), &outputs); err != nil {
		t.Fatal(err)
	}
	pool := provider.Pool{Options: map[string]string{"link": "25Gbit"}, InstanceTypes: []string{"i3.large"}, Tags: map[string]string{provider.TagCluster: "cluster-1", provider.TagPool: "main"}}
	for key, value := range outputs {
		nested, isNested := value.(map[string]any)
		if !isNested {
			pool.Options[key] = fmt.Sprint(value)
		}
		for zone, subnet := range nested {
			pool.Options[key+"."+zone] = fmt.Sprint(subnet)
		}
	}
	cloud := newTestProvider(t, endpoint)
	offerings, err := cloud.ListOfferings(t.Context(), pool)
	if err != nil || len(offerings) != 6 {
		t.Fatalf("the options %v give the offerings %v and the error %v, expected two in each zone", pool.Options, offerings, err)
	}
	request := newTestRequest()
	request.Offerings[0] = offerings[0].Offering
	if result, err := cloud.LaunchInstances(t.Context(), pool, request); err != nil || len(result.Instances) != request.Count {
		t.Errorf("the launch gives %+v and the error %v", result, err)
	}
}
