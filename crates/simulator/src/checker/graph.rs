//! A directed graph whose edges say why one transaction precedes another.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Dependency {
    /// The target read, or overwrote, what the source wrote.
    WriteRead,
    /// The source did not see a write of the target.
    ReadWrite,
    /// The target handled a message of the source.
    Message,
    /// The source's message was delivered before the target's, on the same channel.
    SendOrder,
    RealTime,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Edge {
    pub source: usize,
    pub target: usize,
    pub dependency: Dependency,
}

/// Returns the vertices below `vertex_count` in topological order, or the edges of one cycle.
pub(super) fn sort_topologically(vertex_count: usize, edges: &[Edge]) -> Result<Vec<usize>, Vec<Edge>> {
    let mut successors = vec![Vec::new(); vertex_count];
    let mut in_degrees = vec![0_usize; vertex_count];
    for edge in edges {
        successors[edge.source].push(edge.target);
        in_degrees[edge.target] += 1;
    }
    let mut ready: Vec<usize> = (0..vertex_count).filter(|&vertex| in_degrees[vertex] == 0).collect();
    let mut order = Vec::with_capacity(vertex_count);
    while let Some(vertex) = ready.pop() {
        order.push(vertex);
        for &successor in &successors[vertex] {
            in_degrees[successor] -= 1;
            if in_degrees[successor] == 0 {
                ready.push(successor);
            }
        }
    }
    let Some(mut vertex) = in_degrees.iter().position(|&in_degree| in_degree > 0) else {
        return Ok(order);
    };

    // Every unsorted vertex has an unsorted predecessor, so a backward walk must repeat a vertex.
    let mut incoming_edges = vec![None; vertex_count];
    for edge in edges.iter().filter(|edge| in_degrees[edge.source] > 0) {
        incoming_edges[edge.target].get_or_insert(*edge);
    }
    let mut path: Vec<Edge> = Vec::new();
    while let Some(edge) = incoming_edges[vertex].take() {
        path.push(edge);
        vertex = edge.source;
    }
    Err(path.into_iter().skip_while(|edge| edge.target != vertex).collect::<Vec<_>>().into_iter().rev().collect())
}
