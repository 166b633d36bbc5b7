//go:build !race

// Under the race detector, which leaves the package one thread, these tests would take over ten minutes.

package diskservice_test

import "testing"

func TestScenariosOfMerges(t *testing.T)      { runScenarios(t, "merges") }
func TestScenariosOfRollbacks(t *testing.T)   { runScenarios(t, "rollbacks") }
func TestScenariosOfDamage(t *testing.T)      { runScenarios(t, "damage") }
func TestScenariosOfStorage(t *testing.T)     { runScenarios(t, "storage") }
func TestScenariosOfNotices(t *testing.T)     { runScenarios(t, "notices") }
func TestScenariosOfCheckpoints(t *testing.T) { runScenarios(t, "checkpoints") }
func TestScenariosOfRecoveries(t *testing.T)  { runScenarios(t, "recoveries") }
func TestScenariosOfPartitions(t *testing.T)  { runScenarios(t, "partitions") }
func TestScenariosOfLastWrites(t *testing.T)  { runScenarios(t, "last_writes") }
