package doctor

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"time"

	"evac/internal/memory"
	"evac/internal/vm/driver"
	"evac/internal/vm/driver/qemu"
)

const (
	testMemoryBytes      = 64 << 20
	testDiskBytes        = 1 << 20
	migrationTestTimeout = 2 * time.Minute
	// The test guest writes these bytes to its console. A BIOS writes neither.
	consolePassed = 0x06
	consoleFailed = 0x15
)

// testBootSector keeps one counter in a register and in each of 112 pages, and compares them without end. A page that
// a migration has left stale therefore differs at once.
var testBootSector = []byte{
	0xfa,       // cli
	0x31, 0xdb, // xor bx, bx
	0xba, 0xf8, 0x03, // mov dx, COM1
	0xb9, 0x00, 0x10, // round: mov cx, 0x1000
	0x8e, 0xd9, // page: mov ds, cx
	0x39, 0x1e, 0x00, 0x00, // cmp [0], bx
	0x75, 0x1a, // jne failure
	0xff, 0x06, 0x00, 0x00, // inc word [0]
	0x81, 0xc1, 0x00, 0x01, // add cx, 0x100
	0x81, 0xf9, 0x00, 0x80, // cmp cx, 0x8000
	0x75, 0xea, // jne page
	0x43,                   // inc bx
	0xf7, 0xc3, 0xff, 0x0f, // test bx, 0xfff
	0x75, 0xe0, // jnz round
	0xb0, consolePassed, 0xee, // out dx, consolePassed
	0xeb, 0xdb, // jmp round
	0xb0, consoleFailed, 0xee, // failure: out dx, consoleFailed
	0xf4, // hlt
	510:  0x55, 0xaa,
}

// testDisk holds testBootSector and zeros.
type testDisk struct{}

func (testDisk) ReadAt(_ context.Context, data []byte, offset int64) error {
	if clear(data); offset == 0 {
		copy(data, testBootSector)
	}
	return nil
}

func (testDisk) WriteAt(context.Context, []byte, int64) error     { return errors.ErrUnsupported }
func (testDisk) DiscardRange(context.Context, int64, int64) error { return errors.ErrUnsupported }

// testMachine is one QEMU process of the test guest.
type testMachine struct {
	guest  driver.Instance
	region *memory.Region
}

func startTestMachine(ctx context.Context, settings qemu.Settings, isMigrationTarget bool) (*testMachine, error) {
	region, err := memory.NewRegion("doctor", testMemoryBytes)
	if err != nil {
		return nil, err
	}
	guest, err := qemu.New(settings).Start(ctx, driver.Config{
		Name: "doctor", Address: netip.MustParseAddr("192.0.2.1"), Memory: region.GetFile(), MemoryBytes: testMemoryBytes,
		Disk: testDisk{}, DiskBytes: testDiskBytes, SendPackets: func([][]byte) func() { return nil }, IsMigrationTarget: isMigrationTarget,
	})
	if err != nil {
		return nil, errors.Join(err, region.Close())
	}
	machine := &testMachine{guest, region}
	if err := region.Attach(guest.GetMapping()); err != nil {
		machine.close()
		return nil, err
	}
	return machine, nil
}

func (m *testMachine) close() { _, _ = m.guest.Close(), m.region.Close() }

// waitForCheck returns when the guest has reported a comparison that began after the call.
func (m *testMachine) waitForCheck(ctx context.Context) error {
	for offset, passedCount := int64(0), 0; passedCount < 2; {
		output, endOffset, err := m.guest.(driver.Console).ReadConsole(ctx, offset)
		if err != nil {
			return fmt.Errorf("the guest does not run: %w", errors.Join(err, m.guest.Err()))
		}
		if bytes.IndexByte(output, consoleFailed) >= 0 {
			return errors.New("the guest has read a page with stale content")
		}
		if offset > 0 { // The first read returns the output from before the call.
			passedCount += bytes.Count(output, []byte{consolePassed})
		}
		offset = endOffset
	}
	return nil
}

// migrateTestGuest boots the test guest, and moves it to a second QEMU process by one round of pre-copy and a cutover.
func migrateTestGuest(ctx context.Context, settings qemu.Settings) error {
	source, err := startTestMachine(ctx, settings, false)
	if err != nil {
		return fmt.Errorf("start the source: %w", err)
	}
	defer source.close()
	target, err := startTestMachine(ctx, settings, true)
	if err != nil {
		return fmt.Errorf("start the target: %w", err)
	}
	defer target.close()
	tracker := source.region.NewTracker()
	var deviceState []byte
	for _, step := range []struct {
		name string
		run  func() error
	}{
		{"boot", func() error { return source.guest.Boot(ctx, 1) }},
		{"check after the boot", func() error { return source.waitForCheck(ctx) }},
		{"pre-copy", func() error { return tracker.CopyWrittenPages(ctx, target.region) }},
		{"check after the pre-copy", func() error { return source.waitForCheck(ctx) }},
		{"pause", func() (err error) { deviceState, err = source.guest.Pause(ctx); return err }},
		{"copy of the last pages", func() error { return tracker.CopyWrittenPages(ctx, target.region) }},
		{"load of the device state", func() error { return target.guest.Load(ctx, deviceState) }},
		{"resume", func() error { return target.guest.Resume(ctx, deviceState) }},
		{"check after the migration", func() error { return target.waitForCheck(ctx) }},
	} {
		if err := step.run(); err != nil {
			return fmt.Errorf("%s: %w", step.name, err)
		}
	}
	return nil
}

func checkMigration(settings qemu.Settings) Result {
	ctx, cancel := context.WithTimeout(context.Background(), migrationTestTimeout)
	defer cancel()
	return newResult("migration", "a guest has moved with its memory under "+settings.Accelerator, migrateTestGuest(ctx, settings), StatusFail,
		"apply the other fixes; if there are none, run no QEMU guest with this kernel, QEMU and --qemu-accelerator")
}
