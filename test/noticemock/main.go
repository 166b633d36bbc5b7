// Command noticemock serves package noticemock, for trials of --notice-source outside a cloud.
package main

import (
	"flag"
	"log"
	"net/http"

	"evac/internal/control/notice/noticemock"
)

func main() {
	address := flag.String("listen", "127.0.0.1:8169", "`IP:PORT` to serve")
	flag.Parse()
	log.Printf("serving http://%s; POST /mock/revoke?notice=120s, /mock/rebalance or /mock/withdraw", *address)
	log.Fatal(http.ListenAndServe(*address, &noticemock.Server{}))
}
