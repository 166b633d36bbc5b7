// Package removals checks that stored data is destroyed only through internal/base/removal.
package removals
