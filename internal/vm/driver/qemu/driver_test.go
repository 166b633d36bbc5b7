package qemu

import (
	"bytes"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"evac/internal/format/wire"
	"evac/internal/vm/driver"
)

var testRouter = newRouter("guest", netip.MustParseAddr("10.200.0.9"))

// createDriver returns a driver whose QEMU only prints version, and whose image directory has "vmlinuz".
func createDriver(t *testing.T, version string) driver.Driver {
	directory := t.TempDir()
	for name, content := range map[string]string{"images/vmlinuz": "", "images/directory/file": "", "qemu": "#!/bin/sh\necho '" + version + "'\n"} {
		path := filepath.Join(directory, name)
		if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
			t.Fatal(err)
		}
		if err := os.WriteFile(path, []byte(content), 0o700); err != nil {
			t.Fatal(err)
		}
	}
	return New(Settings{BinaryPath: filepath.Join(directory, "qemu"), ImageDirectory: filepath.Join(directory, "images"), UEFIFirmwarePath: filepath.Join(directory, "images/vmlinuz"), Accelerator: AcceleratorTCG})
}

func TestOptionsNameOnlyImagesOfTheOperator(t *testing.T) {
	d := createDriver(t, "QEMU emulator version 10.0.2")
	if err := d.ValidateOptions(minMemoryBytes, map[string]string{"kernel": "vmlinuz", "append": "a,b -c", "cpus": "64", "migration": "qemu"}); err != nil {
		t.Fatal(err)
	}
	for _, options := range []map[string]string{
		{"kernel": "../qemu"}, {"kernel": "/vmlinuz"}, {"kernel": "directory/file"}, {"kernel": "directory"}, {"kernel": "absent"}, {"kernel": ""},
		{"kernel": "vmlinuz", "initramfs": "vmlinuz,vmlinuz"}, {"kernel": "vmlinuz", "append": "a\x00b"}, {"initramfs": "vmlinuz"}, {"append": "quiet"},
		{"cpus": "0"}, {"cpus": "65"}, {"cpus": "1,maxcpus=2"}, {"migration": "other"}, {"device": "usb"},
		{"firmware": "efi"}, {"firmware": "uefi", "kernel": "vmlinuz"},
	} {
		if d.ValidateOptions(minMemoryBytes, options) == nil {
			t.Errorf("options %q were accepted", options)
		}
	}
	for _, memoryBytes := range []int64{minMemoryBytes - MemoryAlignment, minMemoryBytes + 4096} {
		if d.ValidateOptions(memoryBytes, nil) == nil {
			t.Errorf("memory size %d was accepted", memoryBytes)
		}
	}
}

func TestOldVersionsAreRefused(t *testing.T) {
	for version, expected := range map[string]string{
		"QEMU emulator version 7.2.22 (Debian)": "corrupts", "QEMU emulator version 9.2.0": "expected 10 or later", "other": "expected a QEMU version",
	} {
		d := createDriver(t, version)
		_, startErr := d.Start(t.Context(), driver.Config{MemoryBytes: minMemoryBytes})
		for _, err := range []error{d.ValidateOptions(minMemoryBytes, nil), startErr} {
			if err == nil || !strings.Contains(err.Error(), expected) {
				t.Errorf("version %q gave the error %v, expected %q", version, err, expected)
			}
		}
	}
}

func buildARPRequest(target ...byte) []byte {
	return testRouter.buildFrame(etherTypeARP, slices.Concat(arpRequestPrefix, testRouter.guestMAC, testRouter.guestAddress, make([]byte, 6), target))
}

func buildDHCPRequest(options ...byte) []byte {
	packet := buildDHCPPacket(slices.Concat(make([]byte, 236), dhcpCookie, options))
	packet[ipHeaderBytes+3] = dhcpServerPort
	return testRouter.buildFrame(etherTypeIPv4, packet)
}

func TestARPIsAnsweredForEveryOtherAddress(t *testing.T) {
	_, reply := testRouter.handleFrame(buildARPRequest(10, 200, 0, 10))
	expected := slices.Concat(arpReplyPrefix, routerMAC[:], []byte{10, 200, 0, 10}, testRouter.guestMAC, testRouter.guestAddress)
	if !bytes.HasSuffix(reply, expected) {
		t.Errorf("the reply is %x, expected the payload %x", reply, expected)
	}
	if _, reply := testRouter.handleFrame(buildARPRequest(testRouter.guestAddress...)); reply != nil {
		t.Errorf("a probe for the guest's address got the reply %x", reply)
	}
}

func TestDHCPLeasesOnlyTheGuestAddress(t *testing.T) {
	for _, test := range []struct {
		options         []byte
		expectedType    byte
		expectedAddress []byte
	}{
		{[]byte{optionPad, optionMessageType, 1, dhcpDiscover}, dhcpOffer, testRouter.guestAddress},
		{[]byte{optionMessageType, 1, dhcpRequest, optionRequestedAddress, 4, 10, 200, 0, 9}, dhcpAck, testRouter.guestAddress},
		{[]byte{optionMessageType, 1, dhcpRequest, optionRequestedAddress, 4, 10, 0, 2, 15}, dhcpNak, make([]byte, 4)},
	} {
		packet, reply := testRouter.handleFrame(buildDHCPRequest(test.options...))
		if packet != nil || reply == nil {
			t.Fatalf("options %v: the request was forwarded or not answered", test.options)
		}
		message := reply[ethernetHeaderBytes+ipHeaderBytes+udpHeaderBytes:]
		if replyType := findDHCPOption(message[dhcpOptionsOffset:], optionMessageType); replyType[0] != test.expectedType || !bytes.Equal(message[16:20], test.expectedAddress) {
			t.Errorf("options %v: the reply has type %v and address %v, expected %d and %v", test.options, replyType, message[16:20], test.expectedType, test.expectedAddress)
		}
	}
}

func FuzzHandleFrame(f *testing.F) {
	f.Add(buildARPRequest(10, 200, 0, 1))
	f.Add(buildDHCPRequest(optionMessageType, 1, dhcpDiscover, optionHostName, 200))
	f.Add(append(testRouter.buildFrame(etherTypeIPv4, buildDHCPPacket(nil)), 0, 0, 0))
	f.Fuzz(func(t *testing.T, frame []byte) {
		packet, reply := testRouter.handleFrame(frame)
		if len(packet) > driver.MTU || len(reply) > driver.MTU || packet != nil && int(packet[2])<<8|int(packet[3]) != len(packet) {
			t.Fatalf("frame %x gave the packet %x and the reply %x", frame, packet, reply)
		}
	})
}

func FuzzDecodeDeviceState(f *testing.F) {
	f.Add(wire.Encode(deviceState{Version: deviceStateVersion, Machine: []byte{1}, Frames: [][]byte{{2}}, Console: consoleLog{3, []byte{4}}}))
	f.Add(wire.Encode(deviceState{Version: deviceStateVersion + 1}))
	f.Fuzz(func(t *testing.T, data []byte) {
		state, err := decodeDeviceState(data)
		if err == nil && (state.Version != deviceStateVersion || state.Console.Offset < 0) {
			t.Fatalf("device state %+v was accepted", state)
		}
	})
}
