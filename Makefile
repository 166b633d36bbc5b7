# The targets install what they need: Go tools into .tools, and Debian packages with apt-get.
GOLANGCI_LINT_VERSION := v2.13.2
GOLANGCI_LINT := .tools/golangci-lint
# Network namespaces, TUN devices and traffic control need root.
SUDO := $(shell [ "$$(id -u)" = 0 ] || echo sudo --preserve-env=PATH,HOME,CI,RAPID_SEED env "PATH=$$PATH")
# The seed of the property tests. RAPID_SEED=0 selects a random one.
export RAPID_SEED ?= 1
SINGLE_THREAD_PACKAGES = $(shell go list -race -f '{{.ImportPath}} {{.TestImports}} {{.XTestImports}}' ./... | awk '/ .*racetest/ { print $$1 }')
SEPARATE_PROCESSES := -exec $(CURDIR)/scripts/run-tests-separately

.PHONY: build demo check test lint unit-test simulation-test scripted-simulation-test random-simulation-test model-test cluster-test known-bugs-test aws-test pause-benchmark test-packages generate release clean

build:
	CGO_ENABLED=0 go build -o bin/ ./cmd/...

demo: build
	$(SUDO) bin/evac drill run scenarios/demo.yaml --output-dir drill-output/demo

# The loop before a commit. It needs no root, installs no package, and skips the tests that would need either.
check: lint
	go test $(filter-out %/simulation,$(shell go list ./...))

# Lint, simulations and models do not depend on real time, so they share the machine.
test:
	$(MAKE) --jobs 3 --output-sync lint simulation-test model-test
	$(MAKE) unit-test cluster-test

lint: $(GOLANGCI_LINT)
	@unformatted=$$(gofmt -l api cmd internal test); [ -z "$$unformatted" ] || { echo "not formatted: $$unformatted"; exit 1; }
	go vet -tags cluster ./...
	$(GOLANGCI_LINT) run --allow-parallel-runners --build-tags cluster ./...

unit-test: test-packages
	$(SUDO) go test -race -timeout 15m $(filter-out $(SINGLE_THREAD_PACKAGES),$(shell go list ./...))
	$(SUDO) go test -race -timeout 15m $(SEPARATE_PROCESSES) $(filter-out %/simulation,$(SINGLE_THREAD_PACKAGES))

simulation-test: scripted-simulation-test random-simulation-test

# Under the race detector a simulation has one thread (see internal/testing/racetest), so only one test of
# each kind runs that way.
scripted-simulation-test: .tools/simulation
	scripts/run-scripted-simulations .tools/simulation .tools/failed-tests
	go test -race -timeout 20m $(SEPARATE_PROCESSES) ./internal/testing/simulation -run \
		'CrashedOwnerIsReplaced|RoundTripWithAborted|PostcopyResumes|MovesOnward|LandsOnItsHolder|RolledBackOwner|LostDiskStaysDown'

.tools/simulation: test-packages
	scripts/build-replayable-simulation $@

random-simulation-test: .tools/simulation
	scripts/run-simulation .tools/simulation .tools/failed-seeds 1 200 >.tools/seeds.txt || { cat .tools/seeds.txt; exit 1; }
	@echo "200 seeds passed; each repeated seed must have the same log"
	! scripts/run-simulation .tools/simulation .tools/failed-seeds 1 16 | grep -vxFf .tools/seeds.txt

model-test: test-packages
	go test -tags cluster -count 1 -p 1 -timeout 30m ./test/models/...

# These tests start real clusters in network namespaces.
# One package runs at a time, because each of them uses all the cores of a small machine.
cluster-test: test-packages
	scripts/install-seaweedfs .tools/seaweedfs
	$(SUDO) go test -tags cluster -count 1 -p 1 -timeout 30m $(shell go list -tags cluster ./test/... | grep -v /test/models)

# Each script shows an open bug on a real cluster, and waits for minutes to do so. They also need python3 and loop devices.
known-bugs-test: build test-packages
	$(SUDO) go test -count 1 -parallel 4 -timeout 60m ./test/bugs -binary-directory $(CURDIR)/bin

# Checks the promise that the pause of a migration is under 200 ms. It needs an idle machine.
pause-benchmark: test-packages
	$(SUDO) go test -tags cluster -count 1 -run '^$$' -bench Pause ./test/cluster

# Runs the AWS provider, the OpenTofu module and the AWS hook against the emulator moto. Needs micromamba.
aws-test: .tools/aws
	EVAC_TEST_AWS=1 PATH="$(CURDIR)/.tools/aws/bin:$$PATH" go test -tags aws -count 1 ./packaging/hooks ./internal/control/poolcontrol/provider/aws ./cmd/evac-provider-aws

.tools/aws:
	micromamba create --yes --quiet --prefix $(CURDIR)/$@ --channel conda-forge moto flask flask-cors awscli jq opentofu terraform-provider-aws

test-packages:
	@$(SUDO) scripts/install-test-packages

$(GOLANGCI_LINT):
	GOBIN=$(CURDIR)/.tools go install github.com/golangci/golangci-lint/v2/cmd/golangci-lint@$(GOLANGCI_LINT_VERSION)

# Needs protoc and its well-known types (Debian: protobuf-compiler, libprotobuf-dev).
generate:
	GOBIN=$(CURDIR)/.tools go install google.golang.org/protobuf/cmd/protoc-gen-go connectrpc.com/connect/cmd/protoc-gen-connect-go
	PATH="$(CURDIR)/.tools:$$PATH" protoc -I api --go_out=api --go_opt=paths=source_relative \
		--connect-go_out=api --connect-go_opt=paths=source_relative,simple evac/v1/evac.proto

# Writes an archive and a Debian package to dist/. Needs dpkg-deb. VERSION and GOARCH are optional.
release:
	packaging/build-release

clean:
	rm -rf bin dist drill-output
