// Package dashboard tests the dashboard in headless Chromium. The tests have the build tag cluster.
//
// They find the browser in EVAC_TEST_BROWSER or on PATH, and write screenshots to their artifact
// directories (go test -artifacts).
package dashboard
