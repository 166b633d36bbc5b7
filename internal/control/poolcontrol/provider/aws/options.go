//go:build aws

package aws

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"evac/internal/base/units"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/control/poolcontrol/provider"
)

const (
	// usableMemoryPercent of an instance's memory is given to the agent.
	usableMemoryPercent = 90
	// usableDiskPercent of the free space of its data volume is. The rest is the headroom of package replicastore.
	usableDiskPercent = 95
)

// options is the parsed form of provider.Pool.Options.
type options struct {
	region, launchTemplate, version string
	// subnets is keyed by the zone of the agents.
	subnets            map[string]string
	linkBytesPerSecond int64
	// diskBytes is the size of the data volume of a type without local disks, or zero.
	diskBytes int64
}

func parseOptions(texts map[string]string) (options, error) {
	parsed := options{subnets: map[string]string{}}
	for _, key := range slices.Sorted(maps.Keys(texts)) {
		var err error
		switch zone, isSubnet := strings.CutPrefix(key, "subnets."); {
		case isSubnet:
			parsed.subnets[zone], err = texts[key], vmrecord.ValidateName("the zone", zone)
		case key == "region":
			parsed.region = texts[key]
		case key == "launch_template":
			parsed.launchTemplate = texts[key]
		case key == "version":
			// $Latest could change between two attempts of one launch.
			if number, parseErr := strconv.ParseUint(texts[key], 10, 32); parseErr != nil || number == 0 {
				err = fmt.Errorf("%.40q is not the number of a version", texts[key])
			}
			parsed.version = texts[key]
		case key == "link":
			parsed.linkBytesPerSecond, err = units.ParseRate(texts[key])
		case key == "disk":
			parsed.diskBytes, err = units.ParseBytesWithUnit(texts[key])
		default:
			err = errors.New("it is unknown; the options are region, launch_template, version, subnets, link and disk")
		}
		if err != nil {
			return parsed, fmt.Errorf("option %.40q: %w", key, err)
		}
	}
	if slices.Contains([]string{parsed.region, parsed.launchTemplate, parsed.version}, "") || len(parsed.subnets) == 0 || parsed.linkBytesPerSecond <= 0 {
		return parsed, errors.New("the options region, launch_template, version, subnets and link are required")
	}
	return parsed, nil
}

// plainTextPattern matches what means the same inside a shell script and a systemd environment file.
var plainTextPattern = regexp.MustCompile(`^[A-Za-z0-9._:,\[\]-]+$`)

// userDataFormat replaces the user data of the launch template. The variables override the image's agent.yaml.
const userDataFormat = `#!/bin/bash
set -euo pipefail
if [ -x /etc/evac/prepare-host ]; then /etc/evac/prepare-host; fi
install -d -m 700 -o evac /var/lib/evac /run/evac-token
install -m 600 -o evac /dev/stdin /run/evac-token/join-token <<<'%[1]s'
cat >>/etc/evac/agent.env <<END
EVAC_NAME=$(cloud-init query v1.instance_id)
EVAC_LISTEN=$(cloud-init query ds.meta_data.local_ipv4):7400
EVAC_JOIN=%[2]s
EVAC_TOKEN_FILE=/run/evac-token/join-token
EVAC_ZONE=%[3]s
EVAC_LINK=%[4]dbit
EVAC_MEMORY=$(($(awk '/^MemTotal:/ {print $2}' /proc/meminfo) * %[5]d / 100))KiB
EVAC_DISK=$(($(df --output=avail --block-size=1M /var/lib/evac | tail -n 1) * %[6]d / 100))MiB
EVAC_LIFECYCLE=spot
EVAC_NOTICE_SOURCE=aws
EVAC_NOTICE_INTERVAL=250ms
END
systemctl enable evac-agent
systemctl restart --no-block evac-agent
`

func formatUserData(parsed options, request provider.LaunchRequest) (string, error) {
	seeds, zone := strings.Join(request.Seeds, ","), request.Offerings[0].Zone
	var errs []error
	for field, text := range map[string]string{"join_token": request.JoinToken, "seeds": seeds, "zone": zone} {
		if !plainTextPattern.MatchString(text) {
			errs = append(errs, fmt.Errorf("%s is empty, or has a character that a script would interpret", field))
		}
	}
	return fmt.Sprintf(userDataFormat, request.JoinToken, seeds, zone, 8*parsed.linkBytesPerSecond, usableMemoryPercent, usableDiskPercent), cmp.Or(errs...)
}
