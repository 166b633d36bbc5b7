package notice

import (
	"io/fs"
	"strings"
)

// FirmwareDirectory has the machine's SMBIOS strings, one per file.
const FirmwareDirectory = "/sys/class/dmi/id"

// cloudSignatures has a text that each cloud with revocable instances writes into an SMBIOS string.
var cloudSignatures = []struct{ cloud, fileName, text string }{
	{"AWS", "sys_vendor", "Amazon EC2"},
	{"AWS", "bios_version", ".amazon"}, // Instances on Xen
	{"Google Cloud", "product_name", "Google Compute Engine"},
	{"Azure", "chassis_asset_tag", "7783-7084-3265-9085-8269-3286-77"},
	{"Oracle Cloud", "chassis_asset_tag", "OracleCloud.com"},
	{"Alibaba Cloud", "product_name", "Alibaba Cloud ECS"},
}

// DetectCloud returns the name of the cloud that firmware identifies, or "". firmware has the files of FirmwareDirectory.
// It sends no request.
func DetectCloud(firmware fs.FS) string {
	for _, signature := range cloudSignatures {
		if content, err := fs.ReadFile(firmware, signature.fileName); err == nil && strings.Contains(string(content), signature.text) {
			return signature.cloud
		}
	}
	return ""
}
