package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	evacv1 "evac/api/evac/v1"
)

// recordSnapshot takes a snapshot of a VM under load. A failure is recorded, and is no violation.
func recordSnapshot(ctx context.Context, agents agentClients, history *historyWriter, vm string) error {
	start := time.Now().UnixMicro()
	name := fmt.Sprint("at-", start)
	_, err := agents.pickClient().CreateSnapshot(ctx, &evacv1.CreateSnapshotRequest{Name: vm, Snapshot: name})
	history.appendRecord(record{Kind: kindSnapshot, Start: start, VM: vm, Snapshot: name, Error: formatError(err)})
	return err
}

// computeContentHash returns the reply to DISK.HASH for a part of a raw image.
func computeContentHash(image []byte, firstBlock, blockCount int64) string {
	var hash uint64
	for block := firstBlock; block < firstBlock+blockCount; block++ {
		hash ^= xxh3.HashSeed(image[block*blockBytes:][:blockBytes], uint64(block))
	}
	return fmt.Sprintf("%016x", hash)
}

func runEvac(ctx context.Context, arguments ...string) error {
	if output, err := exec.CommandContext(ctx, "evac", arguments...).CombinedOutput(); err != nil {
		return fmt.Errorf("evac %v: %w: %s", arguments, err, output)
	}
	return nil
}

// recordSnapshotContents exports and clones each snapshot of a VM. The evac binary must be on PATH.
func recordSnapshotContents(ctx context.Context, agents agentClients, history *historyWriter, vm string, rangeCount int64) error {
	response, err := agents.pickClient().ListSnapshots(ctx, &evacv1.ListSnapshotsRequest{Name: vm})
	for _, snapshot := range response.GetSnapshots() {
		image, exportErr := exportSnapshot(ctx, vm, snapshot.GetName())
		if err = errors.Join(err, exportErr); exportErr != nil {
			continue
		}
		recordBlock := func(name string, block int64, value string) {
			history.appendRecord(record{Kind: kindSnapshotRead, VM: vm, Snapshot: snapshot.GetName(), Name: name, Number: block, Received: value})
		}
		for block := range int64(maxClientCount * writersPerClient * blocksPerWriter) {
			recordBlock("", block, computeDigest(strings.TrimRight(string(image[block*blockBytes:][:blockBytes]), "\x00")))
		}
		for rangeIndex := range rangeCount {
			recordBlock(nameRange, getRangeStart(rangeIndex), computeContentHash(image, getRangeStart(rangeIndex), blocksPerRange))
		}
		history.appendRecord(record{Kind: kindHash, VM: vm, Received: computeContentHash(image, staticFirstBlock, staticBlockCount)})
		blockCount := int64(len(image) / blockBytes)
		hash, cloneErr := hashClone(ctx, agents, vm, snapshot.GetName(), blockCount)
		history.recordCall("a clone reads the export of "+vm+"/"+snapshot.GetName(), computeContentHash(image, 0, blockCount), hash+formatError(cloneErr))
	}
	return err
}

func exportSnapshot(ctx context.Context, vm, snapshot string) ([]byte, error) {
	directory, err := os.MkdirTemp("", "promises")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(directory)
	imagePath := filepath.Join(directory, "disk.raw")
	if err := runEvac(ctx, "vm", "snapshot", "export", vm, snapshot, imagePath); err != nil {
		return nil, err
	}
	return os.ReadFile(imagePath)
}

// hashClone boots a clone of a snapshot, deletes its image, and returns the guest's hash of its disk.
func hashClone(ctx context.Context, agents agentClients, vm, snapshot string, blockCount int64) (hash string, err error) {
	name := vm + "-" + snapshot
	if err := runEvac(ctx, "image", "import", name, "--snapshot", vm+"/"+snapshot); err != nil {
		return "", err
	}
	spec := &evacv1.VMSpec{Name: name, MemoryBytes: 8 << 20, DiskBytes: blockCount * blockBytes, Image: name}
	created, err := agents.pickClient().CreateVM(ctx, &evacv1.CreateVMRequest{Spec: spec})
	if err != nil {
		return "", err
	}
	defer func() { err = errors.Join(err, runEvac(ctx, "vm", "delete", name, "--yes")) }()
	if _, err := agents.pickClient().DeleteImage(ctx, &evacv1.DeleteImageRequest{Name: name}); err != nil {
		return "", err
	}
	connection, err := waitForGuest(ctx, created.GetVm())
	if err != nil {
		return "", err
	}
	defer connection.socket.Close()
	return connection.callCommand("DISK.HASH", "0", fmt.Sprint(blockCount))
}
