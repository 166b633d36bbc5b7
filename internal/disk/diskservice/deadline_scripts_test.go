//go:build !race

package diskservice_test

import (
	"math/rand/v2"
	"slices"
	"strings"
)

// scriptProfiles draw the steps of a deadlineRun. The profiles damage, store and open-log may destroy more than one copy, so there only a
// wrong value or a difference between two commits is a bug. In the others every failure is one.
var scriptProfiles = map[string]func(scriptGenerator) []string{
	"notices":      func(g scriptGenerator) []string { return g.drawNoticeScript(onlyNotices) },
	"short-faults": func(g scriptGenerator) []string { return g.drawNoticeScript(withShortFaults) },
	"partitions":   func(g scriptGenerator) []string { return g.drawNoticeScript(withLongFaults) },
	"shortage":     func(g scriptGenerator) []string { return g.drawNoticeScript(withShortage) },
	"chain":        scriptGenerator.drawChainScript,
	"damage":       scriptGenerator.drawDamageScript,
	"store":        scriptGenerator.drawStoreScript,
	"open-log":     scriptGenerator.drawOpenLogScript,
}

// faultLevel selects the faults of drawNoticeScript. Each level includes the earlier ones.
type faultLevel int

const (
	onlyNotices faultLevel = iota
	withShortFaults
	// withLongFaults adds partitions and full volumes that outlast a notice.
	withLongFaults
	// withShortage adds short notices, notices to all hosts and late replacements.
	withShortage
)

type scriptGenerator struct{ *rand.Rand }

// drawWord returns one of words, with spaces for its commas.
func (g scriptGenerator) drawWord(words string) string {
	choices := strings.Fields(words)
	return strings.ReplaceAll(choices[g.IntN(len(choices))], ",", " ")
}

func (g scriptGenerator) drawHost() string { return g.drawWord("m0 m1 m2 m0 m1 r0 r1 r2 n0 n0 n1 g g") }

func (g scriptGenerator) drawWait() []string {
	if g.IntN(2) == 0 {
		return []string{"run " + g.drawWord("1ms 20ms 200ms 1s 2s 5s 12s 25s")}
	}
	return []string{"until " + g.drawWord("writer members members replicas replicas complete deadline deadline"), "run " + g.drawWord("0s 1ms 3ms 10ms 30ms 150ms 1s")}
}

func (g scriptGenerator) drawFault(level faultLevel, notice string) string {
	faults := []string{
		"revoke " + notice + " " + g.drawHost(), "revoke " + notice + " " + g.drawHost() + " " + g.drawHost(), "revoke " + notice + " r0 r1 r2",
		"revoke " + notice + " " + g.drawWord("n0,n1 m0,m1,m2,g n0,n1,n2 r0,r1,r2,s0,s1"),
		g.drawWord("migrate migrate abort-migration") + " " + g.drawWord("5ms 50ms 3s") + " " + g.drawWord("s0 s1 m0 n0"),
		g.drawWord("enlarge shut-down boot,s0,100ms boot,m0,300ms"),
	}
	if level >= withShortFaults {
		duration := g.drawWord("300ms 1s 2s 4s 8s")
		faults = append(faults, g.drawWord("reboot disconnect freeze stall")+" "+duration+" "+g.drawHost(),
			g.drawWord("reboot disconnect freeze stall")+" "+duration+" "+g.drawHost(),
			g.drawWord("partition mute")+" "+duration+" "+g.drawHost()+" "+g.drawHost()+" "+g.drawHost())
	}
	if level >= withLongFaults {
		faults = append(faults, g.drawWord("partition mute")+" 3m g "+g.drawWord("s0,s1,s2,s3 m0 m1 m0,m1 n0,n1 s0,s1,s2,s3,s4,s5 o,w,v"),
			g.drawWord("partition mute")+" 3m "+g.drawHost()+" "+g.drawWord("s0 s0,s1 m0 n0 o w v"), "exhaust 3m "+g.drawHost())
	}
	if level >= withShortage {
		faults = append(faults, "revoke "+g.drawWord("8s 15s 25s")+" "+g.drawWord("r0,r1,r2 r0,r1 m0,m1 n0,n1"),
			"reboot "+g.drawWord("1s 5s 40s")+" "+g.drawWord("m0,m1 r0,r1,r2 g,m0,m1,m2 m0 n0"),
			"revoke "+notice+" 1 2 3 4 5 6 "+g.drawWord("7 6"), "store "+g.drawWord("down throttling 2s healthy"), "cordon "+g.drawWord("4 5 6 4,5,6"),
			"stall 3m "+g.drawHost(), "disconnect 40s "+g.drawHost())
	}
	return faults[g.IntN(len(faults))]
}

// drawChainScript revokes the receivers of a copy that takes up to half of a notice.
func (g scriptGenerator) drawChainScript() []string {
	steps := []string{
		"cluster 9 witness random-data extents=10 kib-per-second=" + g.drawWord("80 100 150") + " " + g.drawWord("- - - store,checkpoint-interval=1m"),
		"latency 100us 1ms", "attach 1", "write 0-1023 9m", "close", "boot " + g.drawWord("1 9") + " " + g.drawWord("0s 20ms 1s 1s"), "run 3s",
		"revoke 2m " + g.drawWord("r0,r1,r2 r0,r1,r2 r0,r1 r0"),
	}
	for range 1 + g.IntN(8) {
		steps = append(steps, "run "+g.drawWord("1s 3s 8s 15s 25s 40s"), "revoke 2m "+g.drawWord("n0 n1 n2 n0,n1 n0,n1,n2 m0 m0,m1,m2"))
	}
	return slices.Insert(steps, 8+g.IntN(len(steps)-7), g.drawWord("run,1s destroy,r0 destroy,r1 destroy,n0 destroy,n2 destroy,g"))
}

// drawDamageScript destroys the files of up to two holders, beside restarts and notices.
func (g scriptGenerator) drawDamageScript() []string {
	steps := []string{
		"cluster " + g.drawWord("3 4 6") + " witness extents=5 " + g.drawWord("- - store,checkpoint-interval=10s"), "set replacement-delay=" + g.drawWord("5s 40s"),
		"latency 100us 2ms", "attach w", "write 0-383", "close", "boot " + g.drawWord("1 w") + " " + g.drawWord("0s 200ms 200ms"), "run 3s", "save 1 2 3",
	}
	drawHolders := func() string { return g.drawWord("1 2 3 1 2 3 4 1,2 2,3 1,3 1,2,3") }
	steps = append(steps, "run "+g.drawWord("100ms 3s"))
	for range 2 + g.IntN(3) {
		steps = append(steps, []string{
			"reboot " + g.drawWord("1s 5s 45s") + " " + drawHolders(), "reboot " + g.drawWord("1s 5s 45s") + " " + drawHolders(), "revoke 40s " + drawHolders(),
			"disconnect " + g.drawWord("2s 20s") + " " + g.drawWord("1 2 3"), "shut-down", "boot " + g.drawWord("s0 1 2 w") + " 200ms",
		}[g.IntN(6)], "run "+g.drawWord("0s 0s 300ms 2s 6s 20s"))
	}
	for _, fault := range []string{g.drawWord("destroy erase-files restore-files lose-manifest"), g.drawWord("destroy erase-files lose-manifest -")} {
		if fault != "-" {
			steps = slices.Insert(steps, 10+g.IntN(len(steps)-9), fault+" "+g.drawWord("1 2 3"))
		}
	}
	return steps
}

// drawStoreScript damages the checkpoint, or lets the store fail, before the notices.
func (g scriptGenerator) drawStoreScript() []string {
	steps := []string{
		"cluster 7 witness random-data extents=8 store checkpoint-interval=" + g.drawWord("10s 10m") + " " + g.drawWord("- kib-per-second=200 kib-per-second=1000"),
		"latency 100us 2ms", "attach w", "write 0-383 5m", "checkpoint", g.drawWord("discard,0-199 write,100-299,5m run,0s"), "checkpoint", "close",
		g.drawWord("boot,1,300ms boot,7,300ms boot,7,0s run,0s"), g.drawWord("enlarge run,0s run,0s"), "run 3s",
		g.drawWord("objects objects objects interrupt-objects store,down store,throttling store,damaging store,3s"),
	}
	if last := &steps[len(steps)-1]; *last == "objects" {
		*last += " " + g.drawWord(".blocks .blocks .manifest") + " " + g.drawWord("deleted truncated damaged") + g.drawWord(", ,first ,last")
	}
	steps = append(steps, "revoke 2m "+g.drawWord("r0,r1,r2 r0,r1,r2 r0,r1"))
	for range g.IntN(3) {
		steps = slices.Concat(steps, g.drawWait(), []string{"revoke 2m " + g.drawWord("n0 n1 n0,n1,n2 m0")})
	}
	return slices.Concat(steps, g.drawWait(), []string{"destroy " + g.drawWord("r0 r1 n0 n1 n2")})
}

// drawNoticeScript returns any number of notices that are long enough for the disk, and one crash.
func (g scriptGenerator) drawNoticeScript(level faultLevel) []string {
	notice := g.drawWord("45s 45s 2m")
	steps := []string{
		"cluster 7 witness random-data extents=8 " + g.drawWord("- - store store,checkpoint-interval=1m") + " " + g.drawWord("- kib-per-second=400 kib-per-second=2000"),
		"set replacement-delay=" + g.drawWord([]string{"5s", "5s", "5s", "5s 30s 3m"}[level]),
		"latency 100us " + g.drawWord("500us 2ms 10ms"), "attach w", "write 0-383 5m", "close",
		"boot " + g.drawWord("1 7 7") + " " + g.drawWord("0s 100ms 100ms 400ms"), "run 3s",
	}
	faultCount := 2 + g.IntN(5)
	crashIndex := g.IntN(faultCount + 2)
	for index := range faultCount + 1 {
		if index == min(crashIndex, faultCount) {
			steps = append(steps, "destroy "+g.drawHost())
		} else {
			steps = append(steps, g.drawFault(level, notice))
		}
		steps = slices.Concat(steps, g.drawWait())
	}
	return steps
}

// drawOpenLogScript revokes members of a log that cannot be closed, because they are full or the others are down, and rolls one back.
func (g scriptGenerator) drawOpenLogScript() []string {
	steps := []string{
		"cluster " + g.drawWord("4 4 5") + " extents=5 " + g.drawWord("- witness"), "set replacement-delay=50s", "latency 100us 3ms",
		"attach w", "write 0-383", "close", "boot " + g.drawWord("1 w w") + " 100ms", "run 2s", "save 1 2 3", "run " + g.drawWord("120ms 500ms 3s"),
	}
	firstFault := len(steps)
	steps = append(steps, strings.Split(g.drawWord("exhaust,2m,1,2,3;revoke,40s,1,2,3 reboot,70s,1,2;reboot,1s,3;run,1s;revoke,40s,3 "+
		"reboot,70s,1;run,2s;reboot,60s,2;reboot,1s,3;run,1s;revoke,40s,3 reboot,1s,1,2,3;run,1s;disconnect,70s,2,3;revoke,40s,1"), ";")...)
	for range 1 + g.IntN(4) {
		steps = append(steps, "run "+g.drawWord("0s 300ms 2s 8s 15s 30s"), []string{
			"revoke 40s " + g.drawWord("1 2 3 4"), "reboot " + g.drawWord("1s 8s 30s") + " " + g.drawWord("1 2 3 4 1,2,3"),
			"disconnect " + g.drawWord("3s 30s") + " " + g.drawWord("g 1 2 3 4"), "partition 1m " + g.drawWord("g,4,5 g,1 g,2,3 o,4,5 w,4,5 v,4,5"),
			"boot " + g.drawWord("s0 w 4") + " 100ms", "shut-down",
		}[g.IntN(6)])
	}
	return slices.Insert(steps, firstFault+g.IntN(len(steps)-firstFault+1), "restore-files "+g.drawWord("1 2 3"))
}
