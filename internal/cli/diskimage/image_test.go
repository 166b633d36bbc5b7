package diskimage

import (
	"bytes"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

const sampleBytes = 3 << 20

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func buildSample() []byte {
	content := make([]byte, sampleBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content[1<<20-100 : 1<<20+200<<10])
	return content
}

// createImage runs script beside the sample, disk.raw, and returns the file named image.
func createImage(t *testing.T, script string) Source {
	t.Helper()
	command := exec.Command("sh", "-ec", script)
	command.Dir = t.TempDir()
	requireNoError(t, os.WriteFile(filepath.Join(command.Dir, "disk.raw"), buildSample(), 0o600))
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("%s: %v: %s", script, err, output)
	}
	return Source{Path: filepath.Join(command.Dir, "image")}
}

func readImage(t *testing.T, source Source, diskBytes int64) (content []byte, err error) {
	image, err := Open(t.Context(), source, diskBytes)
	if err != nil {
		return nil, err
	}
	defer image.Close()
	for chunk, err := range image.ReadChunks() {
		requireNoError(t, err)
		content = append(append(content, chunk.Data...), make([]byte, chunk.ZeroBytes)...)
	}
	return content, nil
}

func TestSupportedFormatsGiveRawContent(t *testing.T) {
	for _, script := range []string{
		"cp --sparse=always disk.raw image", "gzip <disk.raw >image", "zstd <disk.raw >image", "pzstd <disk.raw >image",
		"xz <disk.raw >image", "xz -T2 --block-size=1MiB <disk.raw >image", "bzip2 <disk.raw >image",
		"(head -c 1M disk.raw | gzip; tail -c 2M disk.raw | gzip) >image",
		"qemu-img convert -O qcow2 disk.raw image", "qemu-img convert -c -O qcow2 disk.raw inner; xz <inner >image",
	} {
		if content, err := readImage(t, createImage(t, script), sampleBytes); err != nil || !bytes.Equal(content, buildSample()) {
			t.Errorf("%s: the %d bytes differ from the sample (error: %v)", script, len(content), err)
		}
	}
}

func TestUnusableImagesAreRefused(t *testing.T) {
	for script, expected := range map[string]string{
		"touch image":                                                       "it has 0 bytes",
		"mkfifo image":                                                      "not a regular file",
		"cat disk.raw disk.raw >image":                                      "it has 6291456 bytes",
		"(cat disk.raw; echo) | gzip >image":                                "it has 3145729 bytes",
		"head -c 64M /dev/zero | zstd >image":                               "larger than",
		"tar -czf image disk.raw":                                           "tar",
		"qemu-img convert -O vmdk disk.raw image":                           "VMDK",
		"qemu-img convert -O vdi disk.raw image":                            "VDI",
		"qemu-img convert -O vhdx disk.raw image":                           "VHDX",
		"qemu-img convert -O qed disk.raw image":                            "QED",
		"qemu-img convert -O parallels disk.raw image":                      "Parallels",
		"qemu-img convert -O vpc -o subformat=fixed disk.raw image":         "VHD",
		"qemu-img create -f qcow2 image 1T":                                 "it has 1099511627776 bytes",
		"qemu-img create -f qcow2 -F raw -b $PWD/disk.raw image":            "backing file",
		"qemu-img create -f qcow2 -o data_file=$PWD/data image 1M":          "data file",
		"qemu-img convert -O qcow2 disk.raw image; truncate -s -128K image": "qemu-img check",
		"qemu-img convert -O qcow2 disk.raw image; truncate -s -60K image":  "qcow2",
	} {
		if _, err := readImage(t, createImage(t, script), sampleBytes); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s: the error is %v, expected one with %q", script, err, expected)
		}
	}
}

func TestFileWithoutTheSignatureThatItsNamePromisesIsRefused(t *testing.T) {
	for _, extension := range []string{".qcow2", ".XZ"} {
		source := createImage(t, "cp disk.raw image"+extension)
		source.Path += extension
		if _, err := readImage(t, source, sampleBytes); err == nil || !strings.Contains(err.Error(), "--raw") {
			t.Errorf("%s: the error is %v, expected a refusal", extension, err)
		}
	}
}

func TestErrorPageIsRefusedUnderAnyName(t *testing.T) {
	for _, page := range []string{"<!DOCTYPE html>", "<html><body>404", `<?xml version="1.0"?><Error>`} {
		if _, err := readImage(t, createImage(t, "echo '"+page+"' >image"), sampleBytes); err == nil || !strings.Contains(err.Error(), "error page") {
			t.Errorf("%s: the error is %v, expected a refusal", page, err)
		}
	}
}

func TestEveryTruncationOfCompressedImageIsRefused(t *testing.T) {
	const maxSignatureLength = 6
	for _, program := range []string{"gzip", "zstd", "xz --block-size=100", "bzip2"} {
		source := createImage(t, "seq 70 | "+program+" >image")
		info, err := os.Stat(source.Path)
		requireNoError(t, err)
		for length := info.Size() - 1; length >= maxSignatureLength; length-- {
			requireNoError(t, os.Truncate(source.Path, length))
			if content, err := readImage(t, source, sampleBytes); err == nil {
				t.Errorf("%s: %d of %d bytes are accepted as an image of %d bytes", program, length, info.Size(), len(content))
			}
		}
	}
}

func TestTruncatedQCOW2IsRefusedOrWhole(t *testing.T) {
	const imageBytes = 2 * sampleBytes
	for _, script := range []string{
		"qemu-img convert -O qcow2 disk.raw image", "qemu-img convert -O qcow2 -o compat=0.10 disk.raw image",
		"qemu-img convert -O qcow2 -o extended_l2=on disk.raw image",
		"qemu-img convert -O qcow2 -o cluster_size=512 disk.raw image; qemu-img resize image 6M",
		"seq 50000 | head -c 128K >text; qemu-img convert -c -O qcow2 text image",
		"seq 50000 | head -c 128K >text; qemu-img convert -c -O qcow2 -o compression_type=zstd text image",
	} {
		source := createImage(t, script)
		expected, err := readImage(t, source, imageBytes)
		requireNoError(t, err)
		info, err := os.Stat(source.Path)
		requireNoError(t, err)
		// With the default cluster size, the last two lengths end inside the L2 table and before the L1 table.
		for _, length := range []int64{info.Size() - 1, info.Size() - 128, info.Size() - 256, info.Size() - 511, info.Size() - 1500, 256<<10 + 8, 192 << 10} {
			if current, _ := os.Stat(source.Path); length < current.Size() {
				requireNoError(t, os.Truncate(source.Path, length))
			}
			if content, err := readImage(t, source, imageBytes); err == nil && !bytes.Equal(content, expected) {
				t.Errorf("%s: %d of %d bytes are accepted with other content", script, length, info.Size())
			}
		}
	}
}

func TestRawImageWithForeignSignatureIsNotDecoded(t *testing.T) {
	source := createImage(t, "gzip <disk.raw >image.raw")
	source.Path += ".raw"
	if _, err := readImage(t, source, sampleBytes); err == nil || !strings.Contains(err.Error(), "--raw") {
		t.Errorf("the error is %v, expected one that names --raw", err)
	}
	expected, err := os.ReadFile(source.Path)
	requireNoError(t, err)
	source.IsRaw = true
	if content, err := readImage(t, source, sampleBytes); err != nil || !bytes.Equal(content, expected) {
		t.Errorf("the %d bytes differ from the file (error: %v)", len(content), err)
	}
}

func TestHolesAreNeitherWrittenNorRead(t *testing.T) {
	const holeBytes = 50 << 30
	file, err := os.Create(filepath.Join(t.TempDir(), "sparse.raw"))
	requireNoError(t, err)
	defer file.Close()
	writer := &SparseWriter{File: file, SizeBytes: holeBytes}
	_, err = writer.Write(buildSample())
	requireNoError(t, err)
	writer.SizeBytes += holeBytes
	requireNoError(t, writer.ExtendFile())
	image, err := Open(t.Context(), Source{Path: file.Name()}, writer.SizeBytes)
	requireNoError(t, err)
	defer image.Close()
	var chunkCount, sizeBytes int64
	for chunk, err := range image.ReadChunks() {
		requireNoError(t, err)
		if chunkCount++; chunkCount > 16 {
			t.Fatalf("offset %d is reached after %d chunks, expected the end", sizeBytes, chunkCount)
		}
		sizeBytes += int64(len(chunk.Data)) + chunk.ZeroBytes
	}
	if sizeBytes != 2*holeBytes+sampleBytes {
		t.Errorf("the chunks have %d bytes, expected %d", sizeBytes, 2*holeBytes+sampleBytes)
	}
}

func FuzzReadHeaders(f *testing.F) {
	for _, format := range formats {
		f.Add([]byte(format.signature + strings.Repeat("\x00", 80)))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		_, err := detectFormat(bytes.NewReader(data), int64(len(data)))
		requireNoError(t, err)
		if validateQCOW2(bytes.NewReader(data), sampleBytes) == nil && !isZero(data[8:16]) {
			t.Fatal("a header with a backing file offset is accepted")
		}
	})
}
