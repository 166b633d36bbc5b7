package clusterstate

import (
	"slices"
	"testing"

	"evac/internal/base/ids"
	"evac/internal/cluster/catalog"
	"evac/internal/cluster/membership"
)

func TestOutageDescribesNewestVotersOfLeaderlessGroup(t *testing.T) {
	static, collector := membership.NewStatic(), &Collector{}
	for index, name := range []string{"a", "b", "c", "uncalled", "x", "y"} {
		collector.Members = static.Join(membership.Member{ID: ids.HostID(index + 1), Name: name})
	}
	static.SetAlive(5, false)
	static.SetAlive(6, false)
	vm := &catalog.Summary{Voters: []ids.HostID{1, 2, 3}}
	const lostMajority, noSilentVoter = "2 of 3 voters do not answer (x, y)", "every voter answers, but no election succeeds"
	for name, test := range map[string]struct {
		config   voterConfiguration
		expected string
	}{
		"other voters":      {voterConfiguration{2, []ids.HostID{1, 5, 6}, nil}, lostMajority},
		"outgoing voters":   {voterConfiguration{2, vm.Voters, []ids.HostID{1, 5, 6}}, lostMajority},
		"incoming voters":   {voterConfiguration{2, []ids.HostID{1, 5, 6}, vm.Voters}, lostMajority},
		"an uncalled voter": {voterConfiguration{2, []ids.HostID{1, 2, 4}, nil}, noSilentVoter},
	} {
		group := vm.Record.ID.GetGroup(ids.KindDisk)
		survey := &leaderSurvey{
			hasAnswered:    map[ids.HostID]bool{1: true, 2: true, 3: true},
			leaders:        map[ids.GroupID]ids.HostID{vm.Record.ID.GetGroup(ids.KindVM): 1},
			configurations: map[ids.GroupID]voterConfiguration{},
		}
		survey.addReports(1, []replicaReport{{Group: group, Leaderless: &test.config}})
		survey.addReports(2, []replicaReport{{Group: group, Leaderless: &voterConfiguration{1, []ids.HostID{1, 2, 5}, nil}}})
		if reason, expected := collector.describeOutage(vm, survey, witnessSurvey{}).Reason, "its disk group has no leader: "+test.expected; reason != expected {
			t.Errorf("%s: the reason is %q, expected %q", name, reason, expected)
		}
		survey.addReports(1, []replicaReport{{Group: catalog.Shard(1).GetGroup(), Leaderless: &test.config}})
		shard := collector.describeLeaderlessShard(Shard{Voters: test.config.Voters}, 1, survey)
		if isLost := slices.Contains(shard.Voters, 6); isLost != (test.expected == lostMajority) {
			t.Errorf("%s: the shard has the voters %v, expected those that give %q", name, shard.Voters, test.expected)
		}
	}
}
