# An independent check of the new disk protocol

A model that wrote none of the code has found these defects. Each is a test in `internal/disk/diskservice/known_bugs_test.go`.
