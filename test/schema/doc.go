// Package schema derives the disk and wire formats from the source code and compares them with
// schema.txt, so that no edit of a Go type changes a released format unnoticed. CONTRIBUTING.md has the rules.
package schema
