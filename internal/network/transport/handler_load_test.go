package transport

import "testing"

func TestConnectionsShareTheLimitsOnHandlers(t *testing.T) {
	for _, test := range []struct{ requestBytes, expectedFirstCount, expectedSecondCount int }{
		{1, maxRunningCalls, reservedCallCount},
		{reservedRequestBytes, maxRunningRequestBytes / reservedRequestBytes, 1},
	} {
		var process handlerLoad
		fillConnection := func() (connection callLoad) {
			for process.tryAddCall(connection, test.requestBytes) {
				connection = callLoad{connection.callCount + 1, connection.requestBytes + test.requestBytes}
			}
			return connection
		}
		first, second := fillConnection(), fillConnection()
		if first.callCount != test.expectedFirstCount || second.callCount != test.expectedSecondCount {
			t.Errorf("two connections run %d and %d calls, expected %+v", first.callCount, second.callCount, test)
		}
		for range first.callCount + second.callCount {
			process.removeCall(test.requestBytes)
		}
		if third := fillConnection(); third != first {
			t.Errorf("a connection of the idle process runs %+v, expected %+v", third, first)
		}
	}
}
