package diskservice

import "testing"

func TestEnvironmentSelectsProtocol(t *testing.T) {
	for text, expected := range map[string]bool{"": isLogDefault, "0": false, "1": true} {
		t.Setenv(logVariable, text)
		if usesLog, err := IsLogSelected(); usesLog != expected || err != nil {
			t.Errorf("%s=%q selects %v, %v; expected %v", logVariable, text, usesLog, err, expected)
		}
	}
	t.Setenv(logVariable, "log")
	if _, err := IsLogSelected(); err == nil {
		t.Errorf("%s=log was accepted", logVariable)
	}
}
