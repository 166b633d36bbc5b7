// Package models holds Promela models of the handoff, route lease, permit and checkpoint protocols. Its
// test, which needs the build tag cluster, spin and gcc, checks them exhaustively at small size.
//
// Each NO_ macro of a model removes one fence. To print the resulting counter-example, run in an
// empty directory with a copy of the model:
//
//	spin -DNO_ABORT_WAIT -a handoff.pml && gcc -O1 -DSAFETY -o pan pan.c && ./pan -E
//	spin -DNO_ABORT_WAIT -t -p -g handoff.pml
//
// The subdirectory consensus has the model of the restart rule, disklog that of the disk protocol, and diskconversion that
// of the conversion to it. The models are not generated from the code.
// A change to a protocol needs the same change to its model.
package models
