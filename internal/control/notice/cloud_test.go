package notice_test

import (
	"testing"
	"testing/fstest"

	"evac/internal/control/notice"
)

func TestFirmwareIdentifiesTheCloud(t *testing.T) {
	for _, test := range []struct{ fileName, content, expected string }{
		{"sys_vendor", "Amazon EC2\n", "AWS"},
		{"bios_version", "4.11.amazon\n", "AWS"},
		{"product_name", "Google Compute Engine\n", "Google Cloud"},
		{"chassis_asset_tag", "7783-7084-3265-9085-8269-3286-77\n", "Azure"},
		{"sys_vendor", "Microsoft Corporation\n", ""}, // Hyper-V outside Azure
		{"sys_vendor", "QEMU\n", ""},
	} {
		if actual := notice.DetectCloud(fstest.MapFS{test.fileName: {Data: []byte(test.content)}}); actual != test.expected {
			t.Errorf("%s with %q identifies %q, expected %q", test.fileName, test.content, actual, test.expected)
		}
	}
}
