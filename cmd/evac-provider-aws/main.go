//go:build aws

// Command evac-provider-aws is the exec provider of host pools for EC2. It answers one request on its standard input.
package main

import (
	"context"
	"fmt"
	"os"

	"evac/internal/control/poolcontrol/provider"
	"evac/internal/control/poolcontrol/provider/aws"
)

func main() {
	if len(os.Args) > 1 {
		fmt.Fprintln(os.Stderr, "evac-provider-aws takes no arguments; name it in evac agent --pool-provider aws=exec:PATH")
		os.Exit(2)
	}
	cloud, err := aws.NewFromEnvironment(os.Getenv)
	if err == nil {
		err = provider.ServeRequest(context.Background(), cloud, os.Stdin, os.Stdout)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}
