package scheduler

import (
	"container/heap"
	"math"
)

// queueNode is an item's membership in at most one priorityQueue.
type queueNode[Item any] struct {
	item     *Item
	queue    *priorityQueue[Item]
	index    int
	key      float64
	sequence uint64
}

// remove takes the node out of its queue, if it is in one.
func (node *queueNode[Item]) remove() {
	if node.queue != nil {
		heap.Remove(node.queue, node.index)
		node.queue = nil
	}
}

// priorityQueue is an indexed min-heap. Equal keys are ordered by insertion.
type priorityQueue[Item any] struct {
	nodes          []*queueNode[Item]
	insertionCount uint64
}

// setKey inserts node with the given key, moving it from another queue if necessary.
func (queue *priorityQueue[Item]) setKey(node *queueNode[Item], key float64) {
	if node.queue == queue {
		node.key = key
		heap.Fix(queue, node.index)
		return
	}
	node.remove()
	queue.insertionCount++
	node.queue, node.key, node.sequence = queue, key, queue.insertionCount
	heap.Push(queue, node)
}

// getFirst returns the item with the lowest key, or nil.
func (queue *priorityQueue[Item]) getFirst() *Item {
	if len(queue.nodes) == 0 {
		return nil
	}
	return queue.nodes[0].item
}

// setMembership inserts or moves node with the given key if isMember is true, and removes it otherwise.
func (queue *priorityQueue[Item]) setMembership(node *queueNode[Item], isMember bool, key float64) {
	if isMember {
		queue.setKey(node, key)
	} else {
		node.remove()
	}
}

// listItems returns a copy of the items, in no particular order.
func (queue *priorityQueue[Item]) listItems() (items []*Item) {
	for _, node := range queue.nodes {
		items = append(items, node.item)
	}
	return items
}

// getFirstKey returns the lowest key, or +Inf.
func (queue *priorityQueue[Item]) getFirstKey() float64 {
	if len(queue.nodes) == 0 {
		return math.Inf(1)
	}
	return queue.nodes[0].key
}

func (queue *priorityQueue[Item]) Len() int { return len(queue.nodes) }

func (queue *priorityQueue[Item]) Less(leftIndex, rightIndex int) bool {
	left, right := queue.nodes[leftIndex], queue.nodes[rightIndex]
	return left.key < right.key || left.key == right.key && left.sequence < right.sequence
}

func (queue *priorityQueue[Item]) Swap(leftIndex, rightIndex int) {
	nodes := queue.nodes
	nodes[leftIndex], nodes[rightIndex] = nodes[rightIndex], nodes[leftIndex]
	nodes[leftIndex].index, nodes[rightIndex].index = leftIndex, rightIndex
}

func (queue *priorityQueue[Item]) Push(value any) {
	node := value.(*queueNode[Item])
	node.index = len(queue.nodes)
	queue.nodes = append(queue.nodes, node)
}

func (queue *priorityQueue[Item]) Pop() any {
	lastIndex := len(queue.nodes) - 1
	node := queue.nodes[lastIndex]
	queue.nodes[lastIndex] = nil
	queue.nodes = queue.nodes[:lastIndex]
	return node
}
