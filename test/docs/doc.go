// Package docs checks the links in the documents and in comments, and generates the index of the journal.
package docs
