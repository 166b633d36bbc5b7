# The targets install what they need: Go tools into .tools, and Debian packages with apt-get.
GOLANGCI_LINT_VERSION := v2.13.2
GOLANGCI_LINT := .tools/golangci-lint
# Network namespaces, TUN devices and traffic control need root.
SUDO := $(shell [ "$$(id -u)" = 0 ] || echo sudo --preserve-env=PATH,HOME,CI,GOFLAGS,RAPID_SEED env "PATH=$$PATH")
# The seed of the property tests. RAPID_SEED=0 selects a random one.
export RAPID_SEED ?= 1
# With this flag all checkouts share the build cache.
export GOFLAGS += -trimpath

# These packages only analyze the source code, so they run without the race detector.
SOURCE_TEST_PACKAGES := $(addprefix evac/test/,docs layers mutations removals schema)
# The tests of these packages use no socket, child process or timeout in real time, so they run on the replayable runtime.
REPLAYABLE_PACKAGES := $(addprefix evac/internal/,\
	$(addprefix cluster/,catalog clusterversion liveness multiraft placement) \
	$(addprefix control/,backup evacuation supervisor) \
	$(addprefix disk/,conversion diskservice repair replicaserver replicastore vmhead) \
	$(addprefix memory/,bulkbudget standby streammigration) \
	$(addprefix network/,datagram linksched) \
	$(addprefix operator/,problems webhook) \
	route/routelease)
REAL_TIME_PACKAGES = $(filter-out %/simulation $(SOURCE_TEST_PACKAGES) $(REPLAYABLE_PACKAGES),$(shell go list ./...))
SINGLE_THREAD_PACKAGES = $(shell go list -race -f '{{.ImportPath}} {{.TestImports}} {{.XTestImports}}' $(REAL_TIME_PACKAGES) | awk '/ .*racetest/ { print $$1 }')
# Under the race detector a simulation takes ten times as long, so only one test of each kind runs that way.
RACE_SIMULATIONS := CrashedOwnerIsReplaced|RoundTripWithAborted|PostcopyResumes|MovesOnward|LandsOnItsHolder|RolledBackOwner|LostDiskStaysDown
# These tests of the disk protocol are too slow for the race detector, and are in files with the constraint !race.
DISK_SCENARIOS = $(shell grep -l '^//go:build !race' internal/disk/diskservice/*.go | xargs sed -n 's/^func \(Test\w*\).*/^\1$$/p' | paste -sd '|')
SHARED_JOBS := --jobs $(shell echo $$((2 + $$(nproc) / 4))) --output-sync

.PHONY: build demo check test shared-cpu-test lint source-test unit-test replayable-unit-test real-time-unit-test simulation-test \
	disk-scenario-test scripted-simulation-test race-simulation-test random-simulation-test model-test cluster-test known-bugs-test aws-test pause-benchmark \
	test-packages cluster-test-programs real-time-test-builds generate release clean

build:
	CGO_ENABLED=0 go build -o bin/ ./cmd/...

demo: build
	$(SUDO) bin/evac drill run scenarios/demo.yaml --output-dir drill-output/demo

# The loop before a commit. It needs no root, installs no package, and skips the tests that would need either, and the simulations.
check: lint
	go test -skip '$(DISK_SCENARIOS)' $(filter-out %/simulation,$(shell go list ./...))

# The stages run one after the other, and each also after a failure of an earlier one.
test:
	$(MAKE) --jobs 1 --keep-going shared-cpu-test real-time-unit-test cluster-test

# None of these depends on real time, so they share the machine. The last two prepare the later stages.
shared-cpu-test:
	$(MAKE) $(SHARED_JOBS) --keep-going model-test replayable-unit-test simulation-test lint source-test cluster-test-programs real-time-test-builds

lint: $(GOLANGCI_LINT)
	@unformatted=$$(gofmt -l api cmd internal test); [ -z "$$unformatted" ] || { echo "not formatted: $$unformatted"; exit 1; }
	go vet -tags cluster ./...
	$(GOLANGCI_LINT) run --allow-parallel-runners --build-tags cluster ./...

source-test:
	go test -count 1 $(SOURCE_TEST_PACKAGES)

unit-test: source-test replayable-unit-test real-time-unit-test

replayable-unit-test: test-packages
	scripts/run-replayable-race-tests . $(REPLAYABLE_PACKAGES)

real-time-unit-test: test-packages
	$(SUDO) go test -race -vet off -count 1 -timeout 15m $(filter-out $(SINGLE_THREAD_PACKAGES),$(REAL_TIME_PACKAGES))
	$(SUDO) go test -race -vet off -count 1 -timeout 15m -exec $(CURDIR)/scripts/run-tests-separately $(SINGLE_THREAD_PACKAGES)

real-time-test-builds: test-packages
	go list -race -test -export $(REAL_TIME_PACKAGES) >/dev/null
	go list -tags cluster -test -export ./test/... >/dev/null
	CGO_ENABLED=0 go list -export ./cmd/... >/dev/null

simulation-test: disk-scenario-test scripted-simulation-test random-simulation-test race-simulation-test

.tools/simulation: test-packages
	scripts/build-replayable-simulation $@

scripted-simulation-test: .tools/simulation
	scripts/run-scripted-simulations $< .tools/failed-tests >.tools/scripted.txt || { grep -v ' passed: ' .tools/scripted.txt; exit 1; }
	@echo "$$(wc -l <.tools/scripted.txt) scripted simulations passed"

random-simulation-test: .tools/simulation
	scripts/run-simulation $< .tools/failed-seeds 1 200 >.tools/seeds.txt || { grep -v ' passed: ' .tools/seeds.txt; exit 1; }
	@echo "200 seeds passed; each repeated seed must have the same log"
	! scripts/run-simulation $< .tools/failed-seeds 1 16 | grep -vxFf .tools/seeds.txt

disk-scenario-test: test-packages
	CGO_ENABLED=0 scripts/run-replayable-race-tests '$(DISK_SCENARIOS)' -race=false ./internal/disk/diskservice

race-simulation-test: test-packages
	scripts/run-replayable-race-tests '$(RACE_SIMULATIONS)' ./internal/testing/simulation

model-test: test-packages
	go test -tags cluster -count 1 -timeout 30m ./test/models/...

cluster-test: cluster-test-programs
	$(SUDO) scripts/run-cluster-tests

cluster-test-programs: test-packages
	scripts/install-seaweedfs .tools/seaweedfs
	$(SUDO) scripts/install-qemu
	$(SUDO) scripts/build-test-guest

# Each script shows an open or a fixed bug on a real cluster, and waits for minutes to do so. They also need python3 and loop devices.
# Those that upgrade a cluster are skipped unless PREVIOUS_EVAC names the evac program of the release with format version 3, or VERSION_4_EVAC that of version 4.
known-bugs-test: build test-packages
	CGO_ENABLED=0 go build -tags aws -o bin/ ./cmd/evac-provider-aws
	$(SUDO) scripts/install-qemu
	$(SUDO) scripts/build-test-guest
	$(SUDO) env EVAC_QEMU_IMAGE_DIR=$(CURDIR)/.tools/test-guest PREVIOUS_EVAC=$(abspath $(PREVIOUS_EVAC)) VERSION_4_EVAC=$(abspath $(VERSION_4_EVAC)) \
		go test -count 1 -parallel 4 -timeout 180m ./test/bugs -binary-directory $(CURDIR)/bin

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
