package vmrecord

import "testing"

func TestGuestKeepsItsHardwareUntilTheNextBoot(t *testing.T) {
	latest, latestWithDrive := Hardware{Revision: latestHardwareRevision}, Hardware{Revision: latestHardwareRevision, HasCloudInitDrive: true}
	for name, test := range map[string]struct {
		record        Record
		expected      Hardware
		expectedDrive bool
	}{
		"first boot":                      {Record{}, latestWithDrive, true},
		"later boot":                      {Record{BootID: 1, Hardware: latestWithDrive}, latestWithDrive, true},
		"running guest":                   {Record{Booted: true, BootID: 1, Hardware: latestWithDrive}, latestWithDrive, true},
		"initial revision":                {Record{Booted: true, BootID: 1}, Hardware{}, false},
		"initial revision with user data": {Record{Booted: true, BootID: 1, Spec: Spec{Boot: BootData{UserData: "#!/bin/sh"}}}, Hardware{}, true},
		"boot after the initial revision": {Record{BootID: 1}, latest, false},
		"the same with an image":          {Record{BootID: 1, Spec: Spec{Image: "debian"}}, latest, true},
	} {
		if actual, hasDrive := test.record.SelectHardware(), test.record.GetCloudInitInstanceID() != ""; actual != test.expected || hasDrive != test.expectedDrive {
			t.Errorf("%s: the hardware is %+v and the drive's presence is %t, expected %+v and %t", name, actual, hasDrive, test.expected, test.expectedDrive)
		}
	}
}
