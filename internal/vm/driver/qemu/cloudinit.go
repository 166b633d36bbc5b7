package qemu

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"evac/internal/vm/driver"
)

// The cloud-init drive is an ISO 9660 volume for the NoCloud source. Its bytes depend only on the VM, because a guest
// may be reading it during a migration. Its sectors are
//
//	unused (16) | primary descriptor | terminator | two path tables | root directory | meta-data | user-data
const (
	sectorBytes      = 2048
	descriptorSector = 16
	pathTableSector  = 18
	rootSector       = 20
)

func encodeBothEndian[Number uint16 | uint32](value Number) []byte {
	little, _ := binary.Append(nil, binary.LittleEndian, value) // An integer always encodes.
	both, _ := binary.Append(little, binary.BigEndian, value)
	return both
}

// encodeDirectoryRecord has no time. The names \x00 and \x01 are the directory and its parent.
func encodeDirectoryRecord(name string, sector, sizeBytes int) []byte {
	flags := byte(0)
	if sector == rootSector {
		flags = 2
	}
	record := slices.Concat([]byte{0, 0}, encodeBothEndian(uint32(sector)), encodeBothEndian(uint32(sizeBytes)), make([]byte, 7),
		[]byte{flags, 0, 0}, encodeBothEndian(uint16(1)), []byte{byte(len(name))}, []byte(name), make([]byte, 1-len(name)%2))
	record[0] = byte(len(record))
	return record
}

func buildCloudInitVolume(config driver.Config) []byte {
	// JSON is YAML, and keeps every value text.
	metadata, _ := json.Marshal(map[string]any{
		"instance-id": config.InstanceID, "local-hostname": config.Name, "public-keys": append([]string{}, config.Boot.SSHKeys...),
	})
	root := encodeDirectoryRecord("\x00", rootSector, sectorBytes)
	volume, directory := make([]byte, (rootSector+1)*sectorBytes), slices.Concat(root, encodeDirectoryRecord("\x01", rootSector, sectorBytes))
	for index, content := range [][]byte{metadata, []byte(config.Boot.UserData)} {
		name := []string{"META-DATA.;1", "USER-DATA.;1"}[index]
		directory = append(directory, encodeDirectoryRecord(name, len(volume)/sectorBytes, len(content))...)
		volume = slices.Concat(volume, content, make([]byte, sectorBytes-len(content)%sectorBytes))
	}
	volume = append(volume, make([]byte, len(volume)%driver.BlockSize)...)
	copy(volume[rootSector*sectorBytes:], directory)
	descriptor := volume[descriptorSector*sectorBytes:]
	copy(descriptor, slices.Concat([]byte("\x01CD001\x01\x00"), bytes.Repeat([]byte{' '}, 64)))
	copy(descriptor[40:], "CIDATA")
	copy(descriptor[80:], encodeBothEndian(uint32(len(volume)/sectorBytes)))
	copy(descriptor[120:], slices.Concat(encodeBothEndian(uint16(1)), encodeBothEndian(uint16(1)), encodeBothEndian(uint16(sectorBytes)),
		encodeBothEndian(uint32(10)), []byte{pathTableSector, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, pathTableSector + 1, 0, 0, 0, 0}, root))
	descriptor[881] = 1 // The version of the file structure.
	copy(descriptor[sectorBytes:], "\xffCD001\x01")
	copy(volume[pathTableSector*sectorBytes:], []byte{1, 0, rootSector, 0, 0, 0, 1, 0})
	copy(volume[(pathTableSector+1)*sectorBytes:], []byte{1, 0, 0, 0, 0, rootSector, 0, 1})
	return volume
}

// createCloudInitDrive returns a file without a path. It is empty if the guest has no such drive.
func createCloudInitDrive(config driver.Config) (*os.File, error) {
	descriptor, err := unix.MemfdCreate("cloud-init", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("memfd_create", err)
	}
	file := os.NewFile(uintptr(descriptor), "cloud-init")
	if config.InstanceID != "" {
		if _, err := file.Write(buildCloudInitVolume(config)); err != nil {
			file.Close()
			return nil, err
		}
	}
	return file, nil
}
