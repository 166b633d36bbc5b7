// Package layers checks the imports of internal/ against the table in docs/architecture.md.
package layers
