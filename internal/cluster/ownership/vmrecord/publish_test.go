package vmrecord

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestPublishedPortsAreNormalizedOrRefused(t *testing.T) {
	ports, err := ParsePublished([]string{" UDP/443", "tcp/7777\r", "tcp/443", "tcp/443"})
	if expected := []PublishedPort{{false, 443, 0}, {true, 443, 0}, {false, 7777, 1}}; err != nil || !slices.Equal(ports, expected) {
		t.Errorf("the ports are %#v (%v), expected %#v", ports, err, expected)
	}
	var tooMany []string
	for port := range MaxPublishedPortCount + 1 {
		tooMany = append(tooMany, fmt.Sprint("tcp/", port+1))
	}
	for _, texts := range [][]string{{""}, {"443"}, {"tcp/0"}, {"tcp/65536"}, {"tcp/1-2"}, {"icmp/1"}, tooMany} {
		if _, err := ParsePublished(texts); !errors.Is(err, ErrInvalidSpec) {
			t.Errorf("%q gives %v, expected %v", texts, err, ErrInvalidSpec)
		}
	}
}

func TestUpdatesKeepSlotsAndReuseNoneOfThePreviousSpec(t *testing.T) {
	const seed = 1
	random := rand.New(rand.NewPCG(seed, 0))
	var previous Spec
	for range 500 {
		var texts []string
		for range random.IntN(MaxPublishedPortCount + 1) {
			texts = append(texts, fmt.Sprintf("%s/%d", []string{"tcp", "udp"}[random.IntN(2)], 1+random.IntN(200)))
		}
		ports, _ := ParsePublished(texts)
		next := Spec{Published: ports}.WithSlotsOf(previous)
		for _, port := range next.Published {
			for _, other := range slices.Concat(previous.Published, next.Published) {
				if (port.Port == other.Port) != (port.Slot == other.Slot) || port.Slot >= PublishedSlotCount {
					t.Fatalf("seed %d: %#v follows %#v", seed, next.Published, previous.Published)
				}
			}
		}
		previous = next
	}
}

func FuzzParsePublished(f *testing.F) {
	f.Add("tcp/443")
	f.Fuzz(func(t *testing.T, text string) {
		ports, err := ParsePublished([]string{text})
		if reparsed, _ := ParsePublished(FormatPublished(ports)); err == nil && !slices.Equal(ports, reparsed) {
			t.Errorf("%q gives %v, and its formatted form %v", text, ports, reparsed)
		}
	})
}
