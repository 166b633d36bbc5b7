package standby

import (
	"bytes"
	"context"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"pgregory.net/rapid"

	"evac/internal/memory"
)

type bufferConnection struct{ bytes.Buffer }

func (*bufferConnection) Close() error { return nil }

func drawSelection(t *rapid.T, pageCount uint32) selection {
	pages := selection{block: rapid.Uint32Range(0, (pageCount-1)/blockPages).Draw(t, "block"), mask: rapid.Uint64().Draw(t, "mask")}
	return selection{block: pages.block, mask: pages.mask & (1<<min(blockPages, pageCount-pages.block*blockPages) - 1)}
}

const testFileName = "0000000000000001-0000000000000002.v1"

func TestFileWithDirectIOMatchesReference(t *testing.T) {
	const pageCount = 2*blockPages + 9
	directory := t.TempDir()
	rapid.Check(t, func(t *rapid.T) {
		path := filepath.Join(directory, testFileName)
		file, err := createPageFile(vfs.Default, path, pageCount)
		if err != nil {
			t.Fatal(err)
		}
		defer func() { _ = file.removeFile(context.Background()) }()
		reference, buffer, random := make([]byte, pageCount*memory.PageSize), newBlockBuffer(), rand.NewChaCha8([32]byte{})
		listContents := func(pages selection) (contents []byte) {
			for _, page := range pages.appendPages(nil) {
				contents = append(contents, reference[page*memory.PageSize:][:memory.PageSize]...)
			}
			return contents
		}
		writeRandomPages := func(pages selection, image blockImage) {
			for _, page := range pages.appendPages(nil) {
				_, _ = random.Read(reference[page*memory.PageSize:][:memory.PageSize])
			}
			if err := file.writePages(pages, listContents(pages), image); err != nil {
				t.Fatal(err)
			}
		}
		for range 3 {
			queried, read, bases := drawSelection(t, pageCount), drawSelection(t, pageCount), newBlockBuffer()
			image, err := file.readImage(queried, bases, newBlockBuffer())
			if err != nil || !bytes.Equal(bases[:queried.getSizeBytes()], listContents(queried)) {
				t.Fatalf("the bases of %+v differ from the expected ones: %v", queried, err)
			}
			// This write outdates the image if it has the same block.
			writeRandomPages(drawSelection(t, pageCount), blockImage{buffer: buffer})
			writeRandomPages(queried, image)
			if actual, err := file.readPages(read, buffer); err != nil || !bytes.Equal(actual, listContents(read)) {
				t.Fatalf("the pages %+v differ from the expected ones: %v", read, err)
			}
		}
		if info, err := os.Stat(path); err != nil || info.Mode() != 0o600 || info.Size() > int64(len(reference)) {
			t.Fatalf("file is %+v: %v", info, err)
		}
	})
}

func TestBudgetGoesToLowestScores(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		demands := make([]*refreshDemand, rapid.IntRange(1, 4).Draw(t, "copies"))
		var demandBytes, grantedBytes float64
		for index := range demands {
			demands[index] = &refreshDemand{wireBytesPerPage: rapid.Float64Range(100, 4400).Draw(t, "wire bytes"), wholeBytesPerPage: 4400}
			for score, count := range rapid.MapOf(rapid.IntRange(0, maxColdScore), rapid.IntRange(0, 1000)).Draw(t, "counts") {
				demands[index].pageCounts[score] = count
				demandBytes += float64(count) * demands[index].wireBytesPerPage
			}
		}
		budgetBytes := rapid.Float64Range(0, 1e7).Draw(t, "budget")
		reportedBytes, lowerBytes := divideBudget(demands, budgetBytes), 0.0
		var maxScore int
		for _, demand := range demands {
			grantedBytes, maxScore = grantedBytes+demand.grant.wireBytes, max(maxScore, int(demand.grant.maxScore))
		}
		for _, demand := range demands {
			lowerBytes += demand.countPages(maxScore-1) * demand.wireBytesPerPage
			if demand.countPages(int(demand.grant.maxScore)) != demand.countPages(maxScore) {
				t.Fatalf("grant %+v omits pages with scores up to %d, which another grant includes", demand.grant, maxScore)
			}
		}
		if lowerBytes*computePatchRatio(demands) > sweepIntervalCount*budgetBytes+1 {
			t.Fatalf("score %d is granted although lower ones have %g bytes for a budget of %g", maxScore, lowerBytes, budgetBytes)
		}
		if math.Abs(grantedBytes-min(budgetBytes, demandBytes)) > 1 || math.Abs(grantedBytes-reportedBytes) > 1 {
			t.Fatalf("granted %g bytes of a budget of %g and a demand of %g", grantedBytes, budgetBytes, demandBytes)
		}
	})
}

func FuzzReadContents(f *testing.F) {
	for _, contents := range [][]byte{nil, make([]byte, 2*memory.PageSize)} {
		connection := &bufferConnection{}
		stream := newBlockStream(context.Background(), connection)
		requireSuccess(f, stream.sendMessage(selection{block: 1, mask: 5 * uint64(len(contents)) / (2 * memory.PageSize)}, stream.compressContents(contents)))
		f.Add(connection.Bytes())
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		const pageCount = 100
		stream := newBlockStream(context.Background(), &bufferConnection{*bytes.NewBuffer(data)})
		stream.pageCount = pageCount
		pages, contents, err := stream.readContents()
		if err == nil && (len(contents) != pages.getSizeBytes() || pages.getEndPage() > pageCount) {
			t.Fatalf("accepted %d bytes for %+v", len(contents), pages)
		}
	})
}

func TestLargeFileIsRemoved(t *testing.T) {
	const blockCount = 3 * truncationStepBytes / blockBytes
	path := filepath.Join(t.TempDir(), testFileName)
	file, err := createPageFile(vfs.Default, path, blockCount*blockPages)
	requireSuccess(t, err)
	requireSuccess(t, file.writePages(selection{block: blockCount - 1, mask: 1}, make([]byte, memory.PageSize), blockImage{buffer: newBlockBuffer()}))
	requireSuccess(t, file.removeFile(t.Context()))
	if _, err := os.Stat(path); !os.IsNotExist(err) {
		t.Errorf("stat of the removed file returned %v", err)
	}
	if _, err := file.readPages(selection{mask: 1}, newBlockBuffer()); err == nil {
		t.Error("a read of the removed file succeeded")
	}
}
