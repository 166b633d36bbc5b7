package diskimage

import (
	"context"
	"io"
	"os"
)

const (
	convertAdvice = "convert it with qemu-img convert -O raw"
	unpackAdvice  = "unpack it"
)

// converter writes the content of input to the empty file output.
type converter func(ctx context.Context, input *Image, output *os.File, diskBytes int64) error

type format struct {
	name      string
	signature string
	// offset locates the signature. A negative one counts from the end of the file.
	offset int64
	// convert is nil for a format that is refused with advice.
	convert              converter
	advice               string
	isRawAfterConversion bool
}

var formats = []format{
	{name: "qcow2", signature: "QFI\xfb", convert: convertQCOW2, isRawAfterConversion: true},
	{name: "gzip", signature: "\x1f\x8b\x08", convert: newDecompressor(openGzip)},
	{name: "zstd", signature: "\x28\xb5\x2f\xfd", convert: newDecompressor(openZstd)},
	{name: "zstd", signature: "\x50\x2a\x4d\x18", convert: newDecompressor(openZstd)}, // pzstd starts with a skippable frame.
	{name: "xz", signature: "\xfd7zXZ\x00", convert: convertXZ},
	{name: "bzip2", signature: "BZh", convert: newDecompressor(openBzip2)},

	{name: "VMDK", signature: "KDMV", advice: convertAdvice},
	{name: "VMDK", signature: "COWD", advice: convertAdvice},
	{name: "VMDK", signature: "# Disk DescriptorFile", advice: convertAdvice},
	{name: "VHDX", signature: "vhdxfile", advice: convertAdvice},
	{name: "VHD", signature: "conectix", advice: convertAdvice},
	{name: "VHD", signature: "conectix", offset: -512, advice: "convert it with qemu-img convert -f vpc -O raw"},
	{name: "VDI", signature: "\x7f\x10\xda\xbe", offset: 64, advice: convertAdvice},
	{name: "QED", signature: "QED\x00", advice: convertAdvice},
	{name: "Parallels", signature: "WithoutFreeSpace", advice: convertAdvice},
	{name: "Parallels", signature: "WithouFreSpacExt", advice: convertAdvice},
	{name: "DMG", signature: "koly", offset: -512, advice: convertAdvice},
	{name: "VMA", signature: "VMA\x00"},
	{name: "Android sparse", signature: "\x3a\xff\x26\xed"},
	{name: "tar or OVA", signature: "ustar", offset: 257},
	{name: "zip", signature: "PK\x03\x04"},
	{name: "7z", signature: "7z\xbc\xaf\x27\x1c"},
	{name: "RAR", signature: "Rar!\x1a\x07"},
	{name: "LZ4", signature: "\x04\x22\x4d\x18"},
	{name: "lzip", signature: "LZIP"},
	{name: "lzop", signature: "\x89LZO\x00"},
	{name: "LZMA", signature: "\x5d\x00\x00"},
	{name: "compress", signature: "\x1f\x9d\x90"},
	{name: "HTML", signature: "<!DOCTYPE", advice: downloadAdvice},
	{name: "HTML", signature: "<!doctype", advice: downloadAdvice},
	{name: "HTML", signature: "<html", advice: downloadAdvice},
	{name: "XML", signature: "<?xml ", advice: downloadAdvice},
}

const downloadAdvice = "download it again if it is a server's error page"

// detectFormat returns nil for a raw image.
func detectFormat(file io.ReaderAt, sizeBytes int64) (*format, error) {
	for _, candidate := range formats {
		offset := candidate.offset
		if offset < 0 {
			offset = max(sizeBytes+offset, 0)
		}
		data, err := readAvailableBytes(file, offset, len(candidate.signature))
		if err != nil {
			return nil, err
		}
		if string(data) == candidate.signature {
			return &candidate, nil
		}
	}
	return nil, nil
}
