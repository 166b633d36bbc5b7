// Command dirtier runs in the test guest. It fills memory with incompressible pages, rewrites a
// working set at a given rate and verifies every page on request. It answers each line on TCP
// port 7000 with one line:
//
//	fill BYTES                  allocates and fills memory, once; "ok"
//	dirty BYTES BYTES_PER_SEC   sets the size of the working set and the write rate; "ok"
//	verify                      "ok", or the first page with a wrong content
//	status                      the kernel's boot ID and the bytes rewritten so far
//	uptime                      the nanoseconds on the monotonic clock since this program started
//	start-holder                starts a process that accepts connections on port 7001; "ok"
//	kill-holder                 kills that process, which closes them all; "ok"
//	greet ADDRESS:PORT          sends a datagram from UDP port 7000; "ok"
//	dial ADDRESS:PORT           opens a connection, whose lines it answers too; "ok"
//	any other line              the same line
//
// It also echoes datagrams on UDP port 7000.
package main

import (
	"bufio"
	"context"
	"fmt"
	"log"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"strings"
	"sync"
	"syscall"
	"time"
)

const (
	pageBytes = 4096
	// maxBacklog bounds the writes that are made up for after a stall.
	maxBacklog   = 50 * time.Millisecond
	batchPages   = 16
	maxFileCount = 1 << 16
)

type page [pageBytes / 8]uint64

type workload struct {
	mu    sync.Mutex
	pages []page
	// generations counts the writes of each page, which together with its index give its content.
	generations []uint32
	// order is a permutation of the page indexes. The working set is a prefix of it.
	order                           []int
	workingSetPages, pagesPerSecond int
	writeCount                      int
}

func computeFirstWord(index int, generation uint32) uint64 {
	return (uint64(index+1)<<32 | uint64(generation)) * 0x9e3779b97f4a7c15
}

// generatePage writes the xorshift sequence that starts at the page's first word.
func generatePage(content *page, index int, generation uint32) {
	state := computeFirstWord(index, generation)
	for offset := range content {
		content[offset] = state
		state ^= state << 13
		state ^= state >> 7
		state ^= state << 17
	}
}

func (w *workload) fillPages(pageCount int) string {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.pages != nil || pageCount <= 0 {
		return "error: memory is already filled, or the size is less than a page"
	}
	w.pages, w.generations, w.order = make([]page, pageCount), make([]uint32, pageCount), rand.Perm(pageCount)
	for index := range w.pages {
		generatePage(&w.pages[index], index, 0)
	}
	return "ok"
}

// rewriteBatch returns the time that the batch should take at the configured rate.
func (w *workload) rewriteBatch() time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.workingSetPages <= 0 || w.pagesPerSecond <= 0 {
		return 4 * maxBacklog
	}
	for range batchPages {
		index := w.order[w.writeCount%w.workingSetPages]
		// A rewrite would otherwise hide that the previous write was lost.
		if w.pages[index][0] != computeFirstWord(index, w.generations[index]) {
			log.Fatalf("page %d does not have generation %d", index, w.generations[index])
		}
		w.generations[index]++
		w.writeCount++
		generatePage(&w.pages[index], index, w.generations[index])
	}
	return batchPages * time.Second / time.Duration(w.pagesPerSecond)
}

func (w *workload) rewritePages() {
	for due := time.Now(); ; time.Sleep(time.Until(due)) {
		if due = due.Add(w.rewriteBatch()); time.Since(due) > maxBacklog {
			due = time.Now().Add(-maxBacklog)
		}
	}
}

// verifyPages suspends the writes while it runs.
func (w *workload) verifyPages() string {
	w.mu.Lock()
	defer w.mu.Unlock()
	var expected page
	for index := range w.pages {
		if generatePage(&expected, index, w.generations[index]); w.pages[index] != expected {
			return fmt.Sprintf("error: page %d does not have generation %d", index, w.generations[index])
		}
	}
	return "ok"
}

func (w *workload) executeCommand(line, bootID string) string {
	var sizeBytes, bytesPerSecond int
	switch command, arguments, _ := strings.Cut(line, " "); command {
	case "fill":
		_, _ = fmt.Sscan(arguments, &sizeBytes) // An invalid size stays 0, which is rejected.
		return w.fillPages(sizeBytes / pageBytes)
	case "dirty":
		if _, err := fmt.Sscan(arguments, &sizeBytes, &bytesPerSecond); err != nil {
			return "error: " + err.Error()
		}
		w.mu.Lock()
		defer w.mu.Unlock()
		w.workingSetPages, w.pagesPerSecond = min(sizeBytes/pageBytes, len(w.pages)), bytesPerSecond/pageBytes
		return "ok"
	case "verify":
		return w.verifyPages()
	case "greet":
		destination, _ := netip.ParseAddrPort(arguments) // The write rejects an invalid address.
		_, err := echoSocket.WriteToUDPAddrPort([]byte("hello"), destination)
		return formatResult(err)
	case "dial":
		connection, err := net.Dial("tcp4", arguments)
		if err == nil {
			go w.answerLines(connection, bootID)
		}
		return formatResult(err)
	case "uptime":
		return fmt.Sprint(time.Since(startTime).Nanoseconds())
	case "start-holder":
		return formatResult(holder.Start())
	case "kill-holder":
		return formatResult(holder.Process.Kill())
	case "status":
		w.mu.Lock()
		defer w.mu.Unlock()
		return fmt.Sprint(bootID, " ", w.writeCount*pageBytes)
	}
	return line
}

var (
	startTime  = time.Now()
	echoSocket *net.UDPConn
	holder     = exec.Command("/proc/self/exe", "hold")
)

func formatResult(err error) string {
	if err != nil {
		return "error: " + err.Error()
	}
	return "ok"
}

// holdConnections greets each client with one byte.
func holdConnections() error {
	if err := syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: maxFileCount, Max: maxFileCount}); err != nil {
		return err
	}
	listener, err := (&net.ListenConfig{KeepAlive: -1}).Listen(context.Background(), "tcp4", ":7001")
	for connections := []net.Conn{}; err == nil; {
		var connection net.Conn
		if connection, err = listener.Accept(); err == nil {
			connections = append(connections, connection)
			_, err = connections[len(connections)-1].Write([]byte{'\n'})
		}
	}
	return err
}

func echoDatagrams(socket *net.UDPConn) (err error) {
	for buffer := make([]byte, 2048); err == nil; {
		var length int
		var sender net.Addr
		if length, sender, err = socket.ReadFrom(buffer); err == nil {
			_, err = socket.WriteTo(buffer[:length], sender)
		}
	}
	return err
}

func (w *workload) answerLines(connection net.Conn, bootID string) {
	defer connection.Close()
	for lines := bufio.NewScanner(connection); lines.Scan(); {
		fmt.Fprintln(connection, w.executeCommand(lines.Text(), bootID))
	}
}

func main() {
	if len(os.Args) > 1 {
		log.Fatal(holdConnections())
	}
	bootID, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		log.Fatal(err)
	}
	listener, err := net.Listen("tcp4", ":7000")
	if err != nil {
		log.Fatal(err)
	}
	if echoSocket, err = net.ListenUDP("udp4", &net.UDPAddr{Port: 7000}); err != nil {
		log.Fatal(err)
	}
	w := &workload{}
	go w.rewritePages()
	go func() { log.Fatal(echoDatagrams(echoSocket)) }()
	for {
		connection, err := listener.Accept()
		if err != nil {
			log.Fatal(err)
		}
		go w.answerLines(connection, strings.TrimSpace(string(bootID)))
	}
}
